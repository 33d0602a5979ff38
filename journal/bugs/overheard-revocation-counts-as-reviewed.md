# An overheard revocation counted as reviewed unless it looked like a thief's

Scripts: `delegates_outage_revocation_undone`, `fresh_trust_file_lets_job_undo_outage_revocation`,
`lost_floor_lets_job_undo_outage_revocation`, `job_after_restore_undoes_heard_revocation`.

- **Found by** a model that tested the first fix.
- **How it showed.** A routine job exited 0 and the gateway lost a revocation that `issuer log` lacked. No alarm was left.
- **Cause.** `History::unreviewed` went by who was thought to have signed the release. A delegate's key, a trust file or any restore made it pass.
- **Fix.** A revocation is reviewed only if a decision in the log is or includes it.
- **Test.** The scripts, `history/tests.rs`, and the exhaustive check.
- **Cost.** After a restore, or a delegate's urgent release, the class's next publication may need `--urgent`.
- **What was left.** [An issuer with no logged decision of the class](rebuilt-issuers-job-undid-a-revocation.md).
