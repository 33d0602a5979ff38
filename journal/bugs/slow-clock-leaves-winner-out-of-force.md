# A slow clock left a conflict's winner out of force

Scripts: `slow_clock_leaves_winner_out_of_force`, now replaced by the test below, and `upgrade_overturns_settled_conflict`.

- **Found by** a model that checked a record under load. A model that tested the operator's tools found the second script.
- **How it showed.** A machine published, and the bucket was restored to before that. Two runners then published routine releases in
  turn, the second with a clock five minutes slow. `issuer status` named the first machine's release as the winner, but it was never signed
  again. A truck kept the loser, and `issuer settle` exited with 1. If c62db97 had settled that conflict, the alarm came back with the upgrade.
- **Cause.** `Place::succeeds` takes the loser's parent, which has a later date and the same urgent version, for an heir of the winner.
  So `History::renewal` found an obstacle that it could not outrank, and gave up.
- **Fix.** Who wins is unchanged. The winner is signed again with such rivals added to its `replaces`, and a device does not go by the date of a release that is
  named there. They are higher than the winner's own first version, so no history takes them for parents. With a bucket, signed statements must show
  that each is no heir, so the state keeps those of rivals that were only heard. After an upgrade, a settled winner is signed once more, with the same bundle.
- **Test.** `a_winner_displaces_a_loser_that_a_slow_clock_makes_look_like_its_heir`, and both scripts, which failed before. The exhaustive check has lost
  its excuse for devices that disagree after a wrong clock.
- **Tried, and undone.** In 94f0684 a head gave way if a known release passed for its heir. The earlier decision could then win, against the manual,
  and an upgrade sent trucks to a bundle that the operator had rejected.
- **What else lost.** Dating each side by its latest decision fails the other way round, with two slow clocks.
- **A wrong guess.** That devices could not be told to take the winner, since earlier programs apply the same rule. No released one has it.
- **Cost.** About five bytes of the release for each rival named, and up to 8 more statements in the state until the class is published.
- **Since changed.** The proof comes from the log: see [signed-ancestry.md](../signed-ancestry.md).
