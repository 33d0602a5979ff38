# Spent gateways did not finish a long revocation between them

Script: `spent_gateways_finish_no_revocation`.

- **Found by** a model that tested other fixes. [Keeping the reserve for what it can finish](large-urgent-payload-empties-the-reserve.md) caused it.
- **How it showed.** A truck met three gateways whose `budget=1MB` was spent. Each reserve held 105 KB, and the revocation's payload was 135 KB.
  After ten minutes the truck had 42 KB. Before that change, the second gateway finished it.
- **Cause.** `Allowance::for_need` gives a payload that one reserve cannot finish only a quarter of the reserve, and its refill.
- **Tried.** With the share open to a payload that it cannot finish, the script held, at the second gateway. But one newcomer then leaves 52 KB where
  it now leaves 87, and an older revocation 17 where it has 52 (computed). So that was dropped. A gateway cannot tell this truck from an asker that will meet no other, and what it gives is gone when a small
  revocation comes. Keeping nothing brings the older bug back, which is worse: one newcomer shuts a revocation of 1 KB out for every truck.
  Serving payloads of up to two reserves brings it back for those lengths. Keeping less moves the limit, and starves revocations that now fit.
- **Fix.** A new revocation may [overdraw](../ledger.md) until the last 24 hours have carried half of the budget, so the first gateway finishes it. A gateway that has carried more still has only its reserve.
