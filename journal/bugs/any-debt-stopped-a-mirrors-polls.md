# Any deep debt stopped a mirror's polls

Scripts: `lowered_budget_stops_a_mirrors_polls` and `crashes_stop_a_mirrors_polls`. No release had it.

- **Found by** a model that tested [the fix for padded heads](long-heads-overrun-budget.md).
- **How it showed.** A truck fetched 1.5 MB, and its budget was lowered from 20 MB to 1 MB. It made no request in ten minutes, and so missed a revocation with its
  reserve full. So did a truck whose daemon had been killed 100 times, since each crash counts as 1% spent.
- **Cause.** Polls stopped once the last 24 hours looked full and the general bucket owed 7%, whatever had caused that debt.
- **Fix.** The meter saves how much of the debt came from receiving more than the bucket held. Only that part stops polls, and the refill pays it first.
- **Not chosen.** To forgive the debt that a start finds would let a mirror pass the cap at each restart.
- **Test.** The scripts, and `only_a_debt_from_answers_...` in `driftcast-core/src/budget/tests.rs`.
- **Cost.** One more field in the budget's file. A link that is in debt for another reason can owe 7% more for long answers.
