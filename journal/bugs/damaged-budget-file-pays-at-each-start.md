# A damaged file pays for a small revocation at each start (open)

Script: `damaged_budget_file_pays_for_revocations_at_each_start`.

- **Found by** a model that tested [the fix for unreadable files](unreadable-budget-file-refills-it.md).
- **How it showed.** Sixteen starts, each with both copies destroyed and a new revocation, carried 420 kB. More starts pass the budget.
- **Cause.** Such a start has 4% of the budget.
- **Why no fix keeps both.** Take two trucks whose record of spending is destroyed. One has spent nothing today, and the other all of its budget. They read the same, so they
  act alike. If they fetch the revocation, the second passes its cap. If they wait, the first is late: the whole refill of 1 MB brings under 5 kB in ten minutes.
  More copies make the case rarer, and leave the choice the same. The revocation outranks the cap.
- **Test.** The script allowed 33% of the budget. With [advances](../advances.md), a truck that never restarts rightly carries more for those revocations. So it now makes 40 starts,
  and allows the budget.
