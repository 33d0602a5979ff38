# A large urgent payload emptied the reserve that a small one needed

Scripts: `later_large_urgent_takes_small_ones_share` and `newcomer_spends_share_of_its_class`, which Rust tests now cover.

- **Found by** models that tested the links.
- **How it showed.** On a spent budget of 1 MB, a revocation of 15 KB on a lossy wire was followed by an urgent release of 300 KB, and never
  arrived. A revocation of 1 KB never arrived at a truck, because a newcomer had been fetching the same class's 1 MB.
- **Cause.** A share was kept only from older versions. Anything else that was urgent spent it, even if it could not be finished that way.
- **Fix.** On two-way links, three quarters of the reserve and all shares are kept for payloads that they can finish. The asker goes by what it
  lacks, and the sender by the shortest request. A longer payload has the general bucket and the rest of the reserve, and so all of the refill, until
  what it lacks fits. A payload that fits leaves a shorter one on the same link twice its bytes and a few frames. While urgent statements are still coming, a
  wire asks for nothing long. An asker whose own budget cannot finish a payload asks a peer that holds back for no part of it.
- **Tried.** Keeping the whole reserve, on paper: a guest's junk could then stop a large urgent release for good. The first rule alone: a later
  release of 45 to 95 KB still starved the revocation in up to 12 runs of 100, when its statement or its last symbols were lost. With all rules, in none of 800.
- **What remains.** The meter cannot tell whom a frame is for. So payloads that each fit, on different wires, still spend the reserve in the order in which they
  are asked for. A request is a hint, and an earlier program with a budget of its own asks in parts that seem to fit. A beam knows of no asker.
- **Test.** `a_longer_urgent_release_leaves_...`, `a_newcomer_that_the_reserve_...`, `a_spent_radio_serves_...` and
  `an_urgent_release_that_is_longer_...` in `driftcast-core/tests/core/wires/budgets.rs`.
- **Cost.** An urgent payload that is longer than the reserve gets up to 12% of the budget less at first, and that much more at its end. It is
  finished later only if it needs the reserves of two links together. `Allowance` has one more field.
