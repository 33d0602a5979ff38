# A disk that dropped out and came back blocked every update

- **Scripts:** `remounted_disk_blocks_every_update`
- **Found by:** A model that tested the fixes to the store.
- **How it showed:** After 6 s without the floor's or the data's disk, every write failed with "another process has set up", until a restart.
- **Cause:** The fix that makes removed directories again gave up the lock, and then took the store's own files for another process's.
- **Fix:** Only data that this process never held is refused. The floor is read before each activation, so a higher one is never lowered.
- **Test:** `a_directory_that_drops_out_and_comes_back_takes_updates_again`.
- **Cost:** Two small reads for each activation.
