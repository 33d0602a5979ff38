# A sweep removed the files of a release from an outage

Script: `daemon_sweeps_outage_release`.

- **Found by** a model that tested the issuer. The same race in the bucket was found by reading.
- **How it showed.** A revocation made with `--without-store` was acknowledged, and its only files were deleted by the machine's
  own daemon.
- **Cause.** A file with a number below the last version counts as garbage if nothing names it. The cache was swept by the
  bucket's state, while such a release commits to the floor. And the release reaches the bucket with a number that a paused sweep
  may already have passed.
- **Fix.** The cache is swept by the floor. Files that arrive late are saved again under a number above every committed one, in
  the swap that brings the release. Both come from an earlier submission that did not land.
- **Tried.** Reading the state again before each removal, or a grace period, was considered. Either only narrows the race, since a
  machine can be paused for any time.
- **Test.** `driftcast-issuer/tests/sweeps.rs`, and the script.
- **Cost.** A late release's files are uploaded under new names, which can include a checkpoint.
