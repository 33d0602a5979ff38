# A floor on real storage was taken for a stand-in

- **Scripts:** `lasting_floor_beside_ram_root_is_lost_at_each_boot`, and `replaced_card_is_a_stand_in_for_good`, also with `--move`
- **Found by:** A model that tested the fixes to the device.
- **How it showed:** A truck with its data in RAM distrusted its lasting floor at every boot. One with a replaced card had no policy after
  one boot without the card, or after a move to another disk.
- **Cause:** [Any floor that was begun on other storage](floor-on-a-bare-mount-point.md) was a stand-in, for good.
- **Fix:** A stand-in is only a floor that lies where an unmount would leave the last one. It has the same path, and either fewer mounts or
  a path within its file system that has gained a mount point's name. Its label holds only where it was made.
- **What failed:** Counting mounts alone was dropped unbuilt, since a service and a container have one there either way.
- **Test:** `a_floor_on_a_new_card_is_no_stand_in_even_if_it_was_copied_from_one` and `only_a_bare_mount_point_lies_under_the_last_site`. The
  scripts stay, for real mounts.
- **Cost:** A floor on a bare mount point gets no label if the last command knew it by another path, or if Linux is older than 5.8. The rule
  was [narrowed later](new-storage-taken-for-a-bare-mount-point.md).
