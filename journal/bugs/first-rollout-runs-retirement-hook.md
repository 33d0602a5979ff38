# A first rollout ran hooks as for a retirement

Script: `first_rollout_runs_retirement_hook`.

- **Found by** a model that tested rollouts.
- **How it showed.** Every truck outside the stage ran its hook with `DRIFTCAST_RETIRED=1`.
- **Cause.** A first rollout's general release is a retirement, and status reported it as one.
- **Fix.** The store [lists the retirements that removed nothing](../none-yet.md), and status reports no removal for them.
- **Test.** The script.
- **Cost.** The store keeps one more list. See [the account](../none-yet.md).
