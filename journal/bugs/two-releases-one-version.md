# An outage gave two bundles one version

Scripts: `two_releases_one_version` and `silent_machine_shares_a_lane`.

- **Found by** a model that tested the issuer.
- **How it showed.** A cut-off machine and a runner chose the same number, by a slow clock or in the same centisecond.
- **Cause.** Nothing in a version depended on who chose it.
- **Fix.** What goes through a bucket has even counters. A cut-off machine has one of 32 odd lanes. Each machine claims its lane in the bucket, when it
  joins and with every write. A newcomer takes a free one, or that of the machine which has been silent longest.
- **What failed.** The lane was first a hash of the machine's name, so one pair in 32 shared one.
- **Test.** `tests/conflicts.rs` and `tests/lanes.rs`.
- **Cost.** `--without-store` exits up to 0.64 s later. `join` writes once more, and the catalog grows by up to 400 bytes.
- **What is left.** A machine that is no standby may collide if 32 others have written since it did, or if it has not written since the upgrade. So may a copy of an
  issuer that has no bucket.
- **A second fault.** Every machine that knew it had lost its lane chose the same one, so any two of them collided. They now spread, by their
  names, over the 16 lanes whose holders have been silent longest. One pair in 16 still shares one. The test is in `tests/lanes.rs`.
- **A third fault.** Runners pushed a quiet standby out of its lane. [Standbys](../roll-call.md) now keep theirs, and only runners take each other's. The script's
  quiet machine used to be a runner, and is now a standby.
- **Why the rest has no fix.** Machines that cannot talk must each pick a version near the clock, and any number of them can join. Once there
  are more machines than such versions, two share one. More lanes only move the limit, and lengthen the wait. Refusing a runner
  that has no lane would block a revocation. Two bundles with one version are an ordinary conflict.
