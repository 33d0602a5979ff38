# A job that ran across the end of an outage undid its revocation

Script: `job_across_end_of_outage_undoes_revocation`.

- **Found by** a model that tested the dating of commits.
- **How it showed.** A slow routine job began while a revocation was only overheard. The outage ended, and the job replaced it.
- **Cause.** The decision was dated when it was overheard, so it counted as seen. By the commit it was in the log, so it counted as reviewed.
- **Fix.** A revocation is dated again when it reaches the log, and a routine publication gives way to one that was only overheard at its start.
- **Test.** `tests/starts.rs`, with an early and a late first read.
- **Cost.** One more write to the bucket at the end of such an outage. An urgent publication that overlaps it may have to be run again.
