# A damaged file paid for a small revocation at each start

Script: `damaged_budget_file_pays_for_revocations_at_each_start`.

- **Found by** a model that tested [the fix for unreadable files](unreadable-budget-file-refills-it.md).
- **How it showed.** Sixteen starts, each with both copies destroyed and a new revocation, carried 420 kB. More starts pass the budget.
- **Cause.** Such a start has 4% of the budget.
- **Fix.** A [copy under `/run`](../only-elapsed-time-refills.md) stands in for the damaged file until the next boot.
- **Wrong guess.** This entry said that no fix could keep both the cap and the revocation. That holds only across a reboot.
- **Test.** The script. It first allowed 33% of the budget, which was what a sound file's buckets hold and 3% more. With [advances](../advances.md), a truck with a sound file rightly
  carries 656 kB in those 16 starts, so that limit fails its own control. It then allowed the whole budget. It now runs a twin with a sound file, and allows 3% of the budget more than the twin carries.
