# A job that lost a race replaced an unreviewed revocation

Script: `lost_race_lets_job_replace_unreviewed_revocation`.

- **Found by** a model that tested the issuer's history.
- **How it showed.** The job was refused without the race, and published with it.
- **Cause.** The first read saved the stray and its line in the spare. After the race the merge dropped the stray, and both logs had the line, so it
  was not found again.
- **Fix.** See [the account](../evidence-only-grows.md).
- **Test.** The script, and `replica/merge_tests.rs`.
- **Cost.** An alarm lasts until an operator answers it. See [the account](../evidence-only-grows.md).
