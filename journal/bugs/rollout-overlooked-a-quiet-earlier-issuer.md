# A rollout overlooked a quiet machine of 3f2bd40

Script: `rollout_overlooks_a_quiet_earlier_issuer`.

- **Found by** a model that tested the fixes to the issuer.
- **How it showed.** After 130 releases by another machine, a rollout began, and a standby of 3f2bd40 could not revoke.
- **Cause.** The check read only the lines in the catalog.
- **Fix.** It also reads the log's pages, back to the last rollout. A page that fails to be read refuses the rollout.
- **Test.** The script.
- **Cost.** A first rollout reads every page. A machine that was retired long ago takes `--all-upgraded` once.
- **Limits.** A machine that has never published, or only in a page that is lost, is not noticed.
- **Ended** when [programs before 0.2.0 lost their support](../older-programs.md). The script went with it.
