# A running store never mended its floor or its directories

- **Scripts:** `half_hour_check_skips_the_floor`, `removed_directory_blocks_every_update`
- **Found by:** A model that tested the device.
- **How it showed:** A rotten copy of the floor stayed so until the other rotted. A removed directory stopped every update. A
  model that read the code also found that a floor which is mounted after the start is overwritten.
- **Cause:** The floor and the layout were looked at only when the store was opened.
- **Fix:** `Storage::mend` makes and locks missing directories, recounts, rewrites the floor's copies, the marker and the roots,
  and has the node write its releases again. A floor that the process has not seen is merged into its own.
- **Test:** In `crates/driftcast-lab/tests/bad_disks/`:
  `whatever_is_removed_or_damaged_under_a_running_device_it_takes_the_next_release_and_keeps_it`,
  `a_copy_of_the_floor_that_rots_is_mended_within_half_an_hour` and `a_floor_that_is_mounted_after_the_start_is_never_lowered`.
- **What failed:** Reading the floor before every activation upset the simulator's count of disk operations. An activation now
  does so only if the floor was lost.
- **Cost:** Bundles that were withdrawn before a late mount wait for a fresh statement or a restart.
