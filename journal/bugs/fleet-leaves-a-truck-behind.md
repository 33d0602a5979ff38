# Retries used up what a revocation needed

Test: `retries_leave_a_spent_budget_enough_for_the_revocation`. Of what is still open: `contacts_of_a_few_frames_waste_two_spent_budgets`.

- **Found by** the explorer, in about 2% of its stories of passes, all with a spent budget of 400 KB.
- **How it showed.** A truck missed a revocation of 1.5 KB in ten minutes of contact with no loss.
- **Causes on a radio** with a round trip of 1.2 s. Upkeep's ration counted only adverts that upkeep paid for, so one with an urgent request could go ten times a second from the
  reserve. And the holder answered each repeat of a request afresh, with 22 symbols for a need of 2.
- **Causes on a wire** with contacts of seconds. Both ends repeated whole statements and reports to a peer that had left, and a sender finished every request after it had.
- **Fix.** Every advert takes upkeep's turn. A spent holder counts what it sent in the last 2 s as on its way. Either alone mends the two seeds. On a wire, retries are
  [probes](../metered-wires.md), and while an end holds back, symbols stop 12 slots after the last request.
- **What remains.** Under 1% of the stories still fail. Three that were traced are wires with both budgets spent, contacts of about ten frames, and a driver that gives no sign of
  a contact. Probes at the pace that 400 KB a day affords find too few of them, and half of what is sent in one is lost with its end. A window of 6 slots mended neither of two such seeds.
  Seed 1344 is a radio with such contacts, and failed before too: the holder spent 24 KB on symbols for four revocations of 1.5 KB or less. A radio has no such window yet.
- **Not this bug.** In seeds 12000016, 12000036, 12000432 and 21000217 a device lacks a release 1 to 3 s into a meeting, and no link has a budget.
