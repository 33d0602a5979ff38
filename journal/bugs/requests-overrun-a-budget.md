# The requests for several urgent classes overran a budget

Script: `urgent_classes_overrun_a_budget`, which a Rust test now covers.

- **Found by** a model that tested the links. c62db97 has it too.
- **How it showed.** A new truck with `budget=300kB` met a gateway with 12 urgent classes, at a round trip of 2 s. The wire carried 369 kB in a minute.
- **Cause.** What one request asked for was taken from the ordinary allowance only, so each urgent request asked for all of the reserve. Nor did a
  report allow for the answers to earlier ones, and statements that come one by one change which payload is first.
- **Fix.** `link/orders.rs` deals one allowance out among a report's requests, the shortest urgent one first. What was asked for counts until it has
  come, or until a round trip after it was taken back. A payload that has been asked for seven times in vain is asked for a frame at a time and keeps
  nothing from the others. A shared link pays for nothing that it hears, so its requests are no longer cut down at all.
- **Tried.** Putting a payload last after three tries. At 20% loss that befell 1 revocation in 25, and a longer payload then took the reserve.
- **Test.** `the_requests_for_many_urgent_classes_...` and `a_withheld_revocation_does_not_...` in `driftcast-core/tests/core/wires/budgets.rs`.
- **Cost.** On a wire with a budget, a round trip when the allowance passes from one payload to another. Links without a budget are unchanged.
