# A spent truck that waits for a withheld revocation never hears of its successor

Test: `a_spent_truck_that_waits_for_a_withheld_revocation_hears_of_its_successor` in `driftcast-core/tests/core/wires/budgets.rs`.

- **Found by** a model that fixed [another bug](withheld-classes-keep-the-allowance.md), in simulation only. It fails without that fix too.
- **How it showed.** Two tests of withheld shortcuts gave the truck a statement before it had a link, so it was dropped. With the revocation's
  statement imported, a spent truck got nothing in ten minutes from a gateway that had only the routine release after it.
- **Cause.** Both ends know the same urgent versions, so the gateway sends no routine statement to a peer that holds back. It sent 144 bytes in 400 s.
  A truck that is given both statements fetches the later release.
- **Wrong guess.** That the contacts were too short for a request to count as unanswered.
- **Fix.** From its third try, a truck whose revocation has brought nothing shows that class's page. Any gateway answers that with the newest statement.
