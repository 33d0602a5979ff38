# A routine job buried a lost revocation

Script: `routine_job_buries_a_lost_revocation`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** After a restore beside a surviving spare, the job's stale file replaced the revocation, and status passed again.
- **Cause.** A sound spare meant that no restore was noted.
- **Fix.** The state notes each class whose revocation only the spare had. While that release's files are lost, or [after an older catalog came back](job-undoes-revocation-after-unpacked-backup.md), a routine publication of another bundle is refused. That holds if routine releases followed the revocation too.
- **Test.** The script.
- **Cost.** One publication with `--urgent`.
- **What failed.** Three simulated fleets stopped publishing after a restore, since their operator did not know the refusal. It now does as the refusal says.
