# A restored bucket raised no doubt

Scripts: `deleted_floor_raises_no_doubt_with_bucket`, `restored_bucket_hidden_by_next_job`.

- **Found by** the models that tested the operator's tools and the whole cluster.
- **How it showed.** Heartbeats confirmed the policy from before a lost revocation.
- **Cause.** Only a floor with a higher generation counted. The manual has that floor deleted, and any job raises the generation again.
- **Fix.** A missing floor counts as a restore, and `join` writes one. So does a floor with a decision that the bucket once took and now lacks.
- **Test.** `tests/conflicts.rs` and `tests/starts.rs`. A test that expected no doubt after a lost floor now expects it.
- **Cost.** If any machine loses its floor, heartbeats stop until `issuer resume` or a publication. A machine that remembers
  none of the lost decisions still cannot tell, once later writes have passed its generation.
