# A spare from before a move vouched for a restored issuer

Scripts: `stale_spare_vouches_for_restored_issuer` and `spare_from_before_a_disk_image_is_believed`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** A backup was restored on the issuer's former machine. It confirmed a revoked bundle, and took a routine job.
- **Cause.** Any spare with its own inode was believed.
- **Fix.** A spare that lacks any of its directory counts as lost, unless it lacks only the one write that a crash can cost it. A writer first brings such a spare up, so two
  crashes do not add up.
- **What we got wrong.** At first the two also had to differ in their restores, which a move by disk image does not cause. The stricter rule had failed the history explorer on two
  seeds: a spare that alone is set back by a block image looks the same, and has lost nothing. But a doubt is safe in both runs, and `issuer resume` ends it, so the explorer now allows one there.
- **Test.** The scripts, `the_spare_that_a_drill_left_behind_vouches_for_no_later_backup` and `the_spare_that_a_disk_image_left_behind_vouches_for_no_later_backup`.
- **Cost.** A directory that is used on another machine counts as restored, and so does one whose spare has gone back.
- **What is left.** A backup that is at most one write later than the image [cannot be told from a crash](../restored-snapshots.md).
