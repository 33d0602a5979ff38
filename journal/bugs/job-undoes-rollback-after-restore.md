# A job undoes an urgent rollback after a restore

Script: `job_undoes_rollback_after_restore`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** The truck runs the bad bundle again, and status passes. If the spare is lost too, the job is refused.
- **Cause.** `routine::buries_lost_revocation` refuses the job only while the urgent release's payloads are lost. A rollback needs only payloads that the backup has.
- **Fix, test and cost.** As for [an unpacked backup](job-undoes-revocation-after-unpacked-backup.md).
