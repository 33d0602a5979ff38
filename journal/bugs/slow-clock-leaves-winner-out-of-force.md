# A slow clock leaves a conflict's winner out of force (open)

Script: `slow_clock_leaves_winner_out_of_force`.

- **Found by** a model that checked a record under load.
- **How it showed.** A machine published, and the bucket was restored to before that. Two runners then published routine releases in
  turn, the second with a clock five minutes slow. `issuer status` named the first machine's release as the winner, but it was never signed
  again. A truck kept the loser, and `issuer settle` exited with 1.
- **Cause.** `History::outcome` ranks each head by its own date. `Place::succeeds` takes the loser's parent, which has a later date and the same
  urgent version, for an heir of the winner. So `History::renewal` finds an obstacle that it cannot outrank, and gives up.
- **Meanwhile** `issuer status` fails, and an urgent publication ends it.
- **Tried, and undone.** In 94f0684 a head gave way if a known release passed for its heir, so there was always a winner that every device takes. But the
  earlier decision could then win, against the manual. A model that tested the operator's tools showed that an upgrade overturned a conflict that had been settled,
  and sent trucks to the bundle that the operator had rejected (`upgrade_overturns_settled_conflict`). That script still fails, since the alarm comes back after the upgrade, but trucks keep their bundle.
- **What else lost.** Dating each side by its latest decision fails the other way round: with two slow clocks, the new winner is the one that
  is refused. Devices cannot be told to take the old winner, since earlier programs apply the same rule.
