# A job undoes a revocation after a backup is unpacked in place

Script: `job_undoes_revocation_after_unpacked_backup`. This bug is open.

- **Found by** a model that tested the operator's tools.
- **How it shows.** The truck gives the revocation up, and status passes. If the directory is removed first, the job is refused.
- **Likely cause.** `routine::buries_lost_revocation` refuses the job only while the urgent release's payloads are lost. `tar -x` leaves them in place.
