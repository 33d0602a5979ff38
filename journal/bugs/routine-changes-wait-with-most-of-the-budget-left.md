# Small changes waited with most of a budget left

Script: `routine_changes_wait_with_most_of_the_budget_left`.

- **Found by** a model that tested gateways.
- **How it showed.** With `budget=1MB`, the twelfth change of 10 kB was not active after ten minutes. In `busy-cell`, 28 releases missed the ten minutes.
- **Cause.** Routine data had only the general bucket, which holds 15%.
- **Fix.** [Advances](../advances.md), where the failed attempt and the costs are.
- **Test.** The script, `busy-cell` on seeds 11 to 15, and the tests of advances in `driftcast-core/src/budget/tests.rs`.
