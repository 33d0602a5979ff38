# The halt of a widened rollout undid a revocation

Script: `widened_rollouts_halt_undoes_revocation`.

- **Found by** a model that tested the fixes to the issuer.
- **How it showed.** One machine revoked without the bucket. Another widened the rollout, lost the bucket and halted. A truck gave up the revocation.
- **Cause.** [Such a halt](stale-halt-undoes-revocation.md) took its urgent version from the rollout's last statement.
- **Fix.** It takes the version that first staged the bundle, before any widening or rotation.
- **Test.** The script, and `rotated_rollouts_halt_undoes_revocation`.
- **Cost.** The halt is [routine traffic](cut-off-halt-is-routine-for-promoted-truck.md) to a truck that has the widening. That truck has
  the general bundle's files, and needs only the statement: `widened_rollouts_halt_reaches_a_pilot_without_budget`. The history keeps
  64 releases, so a longer rollout counts from its oldest kept step.
