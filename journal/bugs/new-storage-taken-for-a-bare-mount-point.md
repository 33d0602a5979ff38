# New storage was taken for a bare mount point, and a service's bare mount point for storage

- **Scripts:** `mirrored_lasting_floor_is_lost_at_each_boot`, `new_cards_subdirectory_is_a_stand_in` and `service_believes_floor_on_bare_mount_point`
- **Found by:** A model that tested the fixes to floors and beams.
- **How it showed:** A truck lost its policy if its floor was bound from a tree that mirrors the root, or from a new card's subdirectory. A
  service believed an old floor on a bare mount point, and activated a revoked bundle.
- **Cause:** A service has a mount point there either way, so [the last fix](real-floor-taken-for-a-stand-in.md) went by the ends of paths.
- **Fix:** A mount of a directory on itself is not counted, so a service counts as a shell does. The ends of paths decide only if the
  counts are equal, as in a container, and the floor is now on the data's file system, which a card is not, and not on that of `/`.
- **What failed:** Asking that the path end in the mount point's name was dropped unbuilt, since a card's subdirectory may have that name.
- **Test:** `only_a_bare_mount_point_lies_under_the_last_site`. The scripts stay, for real mounts.
- **Cost:** In a container, a floor on the host's bare mount point gets no label if the data is on another file system, or if the floor's
  storage is a bind mount of a subdirectory. From inside, it looks like a new card. So it does if the container's root is a
  directory of that file system. A floor is still labelled wrongly if a whole card gives way to an empty directory that is bound from a
  separate data partition. The rule for equal counts was [replaced later](containers-bare-mount-point.md).
