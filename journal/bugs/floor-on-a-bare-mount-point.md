# A floor on a bare mount point was believed, and one on real storage was not

A truck took a release while its floor's card was out, and a revocation once the card was back. After a restore of its data and a start before the
mount, the revoked bundle was `current`. The floor on the bare mount point had been hidden by the card, and had grown old.

The first fix called such a floor a *stand-in*, and believed it only beside the very data that last used it. Each row is a guess at which floors
were stand-ins, or which data was the same. Models that tested the fixes found each fault.

| The guess | What went wrong | Scripts |
|---|---|---|
| Any floor that follows a lost one | A wiped device waited after a restore. | the explorer |
| Any floor that is begun on other storage | A truck with its data in RAM distrusted its lasting floor at every boot, and one with a new card did after one boot without it. | `lasting_floor_beside_ram_root_is_lost_at_each_boot`, `replaced_card_is_a_stand_in_for_good` |
| Fewer mounts, or a path that has gained a mount point's name | A tree that mirrors the root and a new card's subdirectory passed for bare. A service's bare mount point passed for storage. | `mirrored_lasting_floor_is_lost_at_each_boot`, `new_cards_subdirectory_is_a_stand_in`, `service_believes_floor_on_bare_mount_point` |
| Mounts of a directory on itself do not count | A container has one mount there either way. | `container_believes_floor_on_bare_mount_point` |
| In doubt it is a stand-in, tied to an empty file in the data | rsync left that file in place. A block image kept its inode. A container on a tree that mirrors the host still saw a new card. | `rsync_restore_revives_containers_stand_in`, `snapshot_of_data_revives_stand_in` |

- **Cause:** A bare mount point and a new card look alike. Take two trucks that are imaged while their cards are out. One only reboots. The other gets its
  card back, takes a revocation, loses the card and is restored. They start from the same bytes, inodes and mounts, so one cannot keep its bundle unless the other does.
- **The wrong guess** was that the first truck must keep it. That made the last row look impossible to fix.
- **Fix:** Neither keeps it. [A floor that a daemon began there is never believed at a start](../believed-floors.md), and the operator says which card is real, by `device init`.
- **Also considered:** Reaching under the card takes the right to mount. A third place, such as the mount point's parent, is read-only to the packaged
  service and absent in a container. The directory's age does not tell, since a container engine may make it.
- **Test:** `a_floor_that_was_begun_on_a_bare_mount_point_is_never_believed_at_a_start`. The scripts stay, for real mounts. Those with a new card now run `init` on it.
