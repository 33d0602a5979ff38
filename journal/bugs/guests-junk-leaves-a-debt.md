# A guest's junk delays ordinary data by a day (open)

Script: `guests_junk_holds_up_ordinary_data`.

- **Found by** a model that tested the links.
- **How it showed.** A guest sent 2 MB of junk to a gateway with `budget=1MB`, which left the general bucket a day's refill in debt.
- **Cause.** Anyone who echoes a cookie is a guest, and all that a guest sends is billed as a configured peer's frames are.
- **Tried.** A guest's frames that brought nothing new were billed only until the debt was 1% of the budget. A second reader undid that. A budget
  counts the bytes received, and after 400 KB of junk the gateway would have gone on to carry over 1 MB that day. Honest guests' polls went unbilled too.
- **Why it stays.** Only sending less makes up for what has been received, so no fix keeps the budget. Revocations still pass.
- **Test.** `a_guests_junk_...` in `driftcast/tests/links/budgets.rs` checks that the junk is billed.
