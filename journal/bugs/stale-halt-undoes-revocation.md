# An urgent halt of a rollout that had ended undid a revocation

Script: `stale_halt_undoes_revocation`.

- **Found by** a model that tested rollouts, by reading. The script confirmed it.
- **How it showed.** A machine lost the bucket during a rollout, and another ended that with a revocation. An urgent halt on the first took the
  revocation off a truck, and won the conflict.
- **Cause.** The halt was the latest urgent decision, although its bundle was as old as the rollout and nobody had chosen it.
- **Fix.** Without the bucket, an urgent halt gives the staged version as its urgent version. That is above the urgent version of every later
  step of the rollout, and below any later revocation. Refusing the halt would have left a harmful bundle running through an outage. A low
  version of its own would not have reached trucks that have a widening.
- **Test.** The script, and `a_halt_from_an_outage_beats_a_later_promotion_and_reaches_every_device`.
- **Cost.** Its line in the log is not marked urgent. It also loses to a rollout that follows the revocation, and status then reports the conflict.
