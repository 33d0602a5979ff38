# A container believed a floor on the host's bare mount point

- **Scripts:** `container_believes_floor_on_bare_mount_point`, also with `--subdirectory`
- **Found by:** A model that fixed the store, as a cost of [an earlier fix](new-storage-taken-for-a-bare-mount-point.md).
- **How it showed:** A container's data was restored while its floor's card was out for the second time, and a revoked bundle was active.
- **Cause:** A container has one mount at the floor whether the card is there or not, and the host's bare directory looks exactly like a new
  card's subdirectory. Three rules had tried to guess, since a card that was labelled in error was lost at any boot without it.
- **Fix:** The guess by file systems is gone: in doubt, a new floor is labelled. A wrong label now costs little. Stand-ins share one file in the
  data, so one does not void another, and a floor that is seen to cover the last one loses its label.
- **What failed:** Two designs were dropped unbuilt. With a file for each stand-in, of which an earlier voids the later ones, a dead card's stand-in
  would void its replacement. The age of the directory does not tell either, since a container engine may make it.
- **Test:** `the_hosts_bare_mount_point_may_lie_under_a_containers_last_site` and `a_card_that_looked_like_a_bare_mount_point_...`.
- **Cost:** If a blank subdirectory of other storage replaces the floor's, the device waits for a fresh statement after its data is restored or
  lost, although that floor is sound. In a container, the data's identity is all that guards a stand-in from such a card.
- **A bug that it brought.** rsync left that empty file in place, so a restore revived an old stand-in (`rsync_restore_revives_containers_stand_in`, by a model
  that tested the store). The file now grows whenever the floor is somewhere else. A restore that rewrites files in place is still not noticed, like a block image.
- **Still open:** A container gives no label if the card's directory has a path that ends in that of the host's mount point, as in a tree that
  mirrors the root. It then sees what it sees when a whole card replaces a stand-in, and that card must outlast a restore.
  `the_hosts_bare_mount_point_may_lie_under_a_tree_that_mirrors_the_host` is expected to fail. Nor does it if its data is on an overlay in RAM,
  which would distrust a wrongly labelled card at every boot.
