# A run of kills held small changes back with most of a budget left

Script: `power_cuts_hold_small_changes_back`.

- **Found by** a model that checked a fleet of two releases under random kills and upgrades.
- **How it showed.** After 17 kills in a row, a truck with 830 kB of 1 MB left did not hear of a change of a few bytes, and showed `current`.
- **Likely cause.** Each kill forfeits 1% of the budget from the general bucket. Once that is empty the truck holds back, and its gateway tells it of
  no routine release. `Meter::follow_changes` makes an advance only for a change that the node knows of, so none is made.
- **Fix.** None yet.
