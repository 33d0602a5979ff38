# A routine job replaced a revocation that nobody had looked at

Scripts: `routine_release_undoes_outage_revocation`, `routine_job_ends_conflict_alarm`.

- **Found by** the models that tested the issuer and the whole cluster.
- **How it showed.** CI's next job removed a revocation that its machine had only overheard, or that had won a conflict. No alarm was left.
- **Cause.** Any publication named every known decision as replaced.
- **Fix.** `History::unreviewed` finds such a decision, and a routine publication or its dry run is then refused.
- **Test.** `tests/conflicts.rs`, and a promise of the exhaustive check.
- **What failed.** The lab's simulated operator met the refusal and tried for ever. It now passes `--urgent`, as the checker's does.
- **Cost.** Scheduled jobs fail until someone publishes urgently or settles. The first fix stopped only at a release that looked like a thief's:
  see [the second](overheard-revocation-counts-as-reviewed.md).
