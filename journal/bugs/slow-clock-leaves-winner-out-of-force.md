# A slow clock leaves a conflict's winner out of force (open)

Script: `slow_clock_leaves_winner_out_of_force`.

- **Found by** a model that checked a record under load.
- **How it showed.** A machine published, and the bucket was restored to before that. Two runners then published routine releases in
  turn, the second with a clock five minutes slow. `issuer status` named the first machine's release as the winner, but it was never signed
  again. A truck kept the loser, and `issuer settle` exited with 1.
- **Cause.** `History::outcome` ranks each head by its own date. `Place::succeeds` takes the loser's parent, which has a later date and the same
  urgent version, for an heir of the winner. So `History::renewal` finds an obstacle that it cannot outrank, and gives up.
- **Fix.** None has been tried. `issuer status` fails meanwhile, and an urgent publication ends it.
