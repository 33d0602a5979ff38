# A floor on an overlay over a RAM disk was believed

- **Found by:** A model that read the store's code.
- **How it showed:** With the upper layer on ext4 on a loop device in tmpfs, a second boot activated a replayed release.
- **Cause:** Only tmpfs was recognised, and ext4 answers alike on any device.
- **Fix:** The store looks for a zram, `ram` or tmpfs-backed loop device of the upper layer's size, whose count of written sectors rises with
  each of eight synced writes through the overlay.
- **What failed:** Nothing was built on device numbers or the mount table, since an overlay hides both.
- **Test:** `a_floor_on_an_overlay_in_ram_counts_as_lost_and_one_on_a_disk_or_plain_tmpfs_does_not`, with a loop device. A real zram device
  was not tried, since the machine's control for adding one was closed.
- **Cost:** It misses a loop device whose file is out of sight, a RAM disk that holds several volumes, an overlay that is mounted `volatile`,
  and a system without sysfs.
