# A spare from before a move vouched for a restored issuer

Script: `stale_spare_vouches_for_restored_issuer`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** A backup was restored on the issuer's former machine. It confirmed a revoked bundle, and took a routine job.
- **Cause.** Any spare with its own inode was believed.
- **Fix.** A directory that is used elsewhere records a restore. A spare that differs from its directory in the restores, and lacks any of that
  directory, counts as lost.
- **What failed.** Doubting every spare that is two writes behind would also catch a move by disk image. The history explorer faulted that on two
  seeds: a spare that alone is set back by a block image looks the same, and has lost nothing.
- **Test.** The script, and `the_spare_that_a_drill_left_behind_vouches_for_no_later_backup`.
- **Cost.** A directory that is used on another machine counts as restored.
