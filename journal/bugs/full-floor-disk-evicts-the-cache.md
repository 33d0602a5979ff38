# A full disk under the floor emptied the cache

- **Scripts:** `full_floor_disk_empties_the_cache`
- **Found by:** A model that tested the device.
- **How it showed:** A unit evicted its checkpoints from a roomy disk, and could not serve a newcomer.
- **Cause:** Every want of room was reported as one that evicting could cure.
- **Fix:** When the floor has no room, the store tries a small write in the data directory, and asks for eviction only if that
  fails too.
- **Test:** `a_full_disk_under_the_floor_alone_evicts_nothing` in `crates/driftcast-lab/tests/bad_disks/`.
- **What failed:** Nothing failed.
- **Cost:** None known.
