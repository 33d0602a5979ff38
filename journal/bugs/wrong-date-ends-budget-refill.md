# A date far ahead ended a budget's refill while stopped

Script: `wrong_clock_ends_budget_refill`.

- **Found by** a model that tested the connectors.
- **How it showed.** After one second in the next year, a sensor that woke every three days missed four of six releases.
- **Cause.** The meter kept only the latest time that it had seen, so that no time is credited twice.
- **Fix.** It keeps a second mark for a clock that is over two days behind the first. Time counts by either, and moves both.
- **Test.** `a_date_far_ahead_...` in `driftcast-core/src/budget/tests.rs`.
- **What failed.** Moving the mark only by what was credited was rejected: after a month's stop, each of the next 14 restarts would refill
  the budget.
- **Cost.** A budget's file has one more field while there is such a mark. An earlier release would take that file for damaged, and refill
  the budget. A second wrong date between the two marks still ends the credit until the clock is trusted.
