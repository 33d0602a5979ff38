# A guest's junk delayed ordinary data by a day

It had no script.

- **Found by** a model that tested the links.
- **How it showed.** A guest sent 2 MB of junk to a gateway with `budget=1MB`, which left the general bucket a day's refill in debt.
- **Cause.** Anyone who echoes a cookie is a guest, and all that a guest sent was billed as a configured peer's frames are.
- **Fix.** A guest's frames that bring no new statement or symbol leave a debt of 1% of the budget at most. They can still empty
  the general bucket, as the guest could by asking for a bundle.
- **Test.** `a_guests_junk_...` in `driftcast/tests/links/budgets.rs`, and `a_flood_from_anyone_...` in `driftcast-core/src/budget.rs`.
- **Cost.** The carrier bills the rest of the junk, and the gateway no longer makes up for it by sending less. That was already so
  for a stranger's frames, which the same sender could have sent instead.
