# A slow clock leaves a conflict's winner out of force

Script: `slow_clock_leaves_winner_out_of_force`.

- **Found by** a model that checked a record under load.
- **How it showed.** A machine published, and the bucket was restored to before that. Two runners then published routine releases in
  turn, the second with a clock five minutes slow. `issuer status` named the first machine's release as the winner, but it was never signed
  again. A truck kept the loser, and `issuer settle` exited with 1.
- **Cause.** `History::outcome` ranks each head by its own date. `Place::succeeds` takes the loser's parent, which has a later date and the same
  urgent version, for an heir of the winner. So `History::renewal` finds an obstacle that it cannot outrank, and gives up.
- **Fix.** Among heads with the same urgent decisions, one gives way if a known release passes for its heir. None does for the highest
  head, so there is a winner that every device takes. A conflict whose winner was in force keeps its outcome.
- **What lost.** Dating each side by its latest decision fails the other way round: with two slow clocks, the new winner is the one that
  is refused. Devices cannot be told to take the old winner, since earlier programs apply the same rule.
- **Test.** `a_routine_conflict_has_a_winner_that_every_device_takes_...` in `history/tests.rs`, and the script. The exhaustive check
  had an excuse for this, which is gone. It failed without the fix.
- **Cost.** None on the air.
