# A job undoes a revocation after a backup is unpacked in place

Script: `job_undoes_revocation_after_unpacked_backup`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** The truck gives the revocation up, and status passes. If the directory is removed first, the job is refused.
- **Cause.** `routine::buries_lost_revocation` refuses the job only while the urgent release's payloads are lost. `tar -x` leaves them in place.
- **Fix.** The state also notes whether an older catalog came back. If one did, the job is refused whichever files are left.
- **Option that lost.** Refusing whatever became of the catalog. A catalog that is only damaged would then stop routine jobs, although the spare mends it and no backup has come back.
- **Test.** The script.
- **Cost.** One publication with `--urgent` after such a restore.
