# Crashes refilled a budget's reserve

Script: `crashes_refill_urgent_reserve`.

- **Found by** a model that tested the connectors.
- **How it showed.** In a crash loop a beam carried its day's budget in 125 s.
- **Cause.** Spending was saved ahead only in the general bucket, whose debt stops neither the reserve nor upkeep.
- **Fix.** Those two are saved ahead too, out of the same 1%, and by no more than they have paid since the start. So crashes alone do not
  empty them.
- **Test.** `crashes_neither_refill_...` in `driftcast-core/src/budget/tests.rs`.
- **Cost.** A crash can forfeit a twentieth of the reserve. A link that holds back saves a little more often.
