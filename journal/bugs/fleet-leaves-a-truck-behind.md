# Retries used up what a revocation needed

Tests: `retries_leave_a_spent_budget_enough_for_the_revocation` and `contacts_of_a_few_frames_add_up_although_two_budgets_are_spent`.

- **Found by** the explorer, in about 2% of its stories of passes, all with a spent budget of 400 KB.
- **How it showed.** A truck missed a revocation of 1.5 KB in ten minutes of contact with no loss.
- **Causes on a radio** with a round trip of 1.2 s. Upkeep's ration counted only adverts that upkeep paid for, so one with an urgent request could go ten times a second from the
  reserve. And the holder answered each repeat of a request afresh, with 22 symbols for a need of 2.
- **Causes on a wire** with contacts of seconds. Both ends repeated whole statements and reports to a peer that had left, and a sender finished every request after it had.
- **Fix.** Every advert takes upkeep's turn. A spent holder counts what it sent in the last 2 s as on its way. Either alone mends the two seeds. On a wire, retries are
  [probes](../metered-wires.md), and while an end holds back, symbols stop 12 slots after the last request.
- **What that left.** 17 of 4,000 stories still failed, all with contacts of about ten frames. [Short contacts on spent budgets](../short-contacts-on-spent-budgets.md) has
  their causes, and the window that replaced the 12 slots.
- **Not this bug.** In seeds 12000016, 12000036, 12000432 and 21000217 a device lacks a release 1 to 3 s into a meeting, and no link has a budget.
