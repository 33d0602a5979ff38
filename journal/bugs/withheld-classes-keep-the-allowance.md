# Urgent releases that a gateway lacked kept the budget from one that it had

Script: `withheld_urgent_classes_starve_a_revocation`, which a Rust test now covers.

- **Found by** a model that tested other fixes. [The sharing of one allowance](requests-overrun-a-budget.md) caused it.
- **How it showed.** A gateway had a revocation of 30 KB whole, and only the statements of six shorter urgent releases. A truck with a budget
  did not get it in twenty loss-free passes of 30 s.
- **Cause.** The shortest payloads had the allowance until each had been asked for seven times in vain, one after another, and the counts
  start again at each contact. An end that holds back is sent no inventory, so the truck cannot know what its peer can give.
- **Fix.** An urgent payload that has brought nothing in this contact is asked for at least a frame. Once a request has gone unanswered,
  those that have brought something go first and keep a place in each report. The other places rotate from a random start.
- **Tried.** Leaving the best payloads their places for three tries. Reports that bring nothing come ever less often, so beside 12 classes the
  revocation's turn took minutes.
- **Wrong guess.** The first test passed without the fix: a statement that a `Line`'s end hears before `meet` is dropped. The older test
  `a_withheld_revocation_does_not_...` had the same flaw, and now imports its statement.
- **What remains.** A report has at most four requests, so with dozens of withheld classes a turn still takes several reports or contacts.
- **Test.** `many_withheld_revocations_do_not_...` in `driftcast-core/tests/core/wires/budgets.rs`.
- **Cost.** A report may ask for up to three frames more than the allowance. Beside a peer that lacks something, a new revocation waits behind a longer
  urgent payload until its own first frame has come. Links without a budget are unchanged.
