# A twin went unreported when the fleet was an epoch further on

Script: `twin_two_epochs_ahead_goes_unreported`.

- **Found by** a model that tested the fixes for stolen keys.
- **How it showed.** A restored issuer signed a second epoch 2. A gateway at epoch 3 refused all that it signed, and `issuer status` passed.
- **Cause.** The gateway answered with its newest root, which the issuer could not check without the one before.
- **Tried.** A node that took a twin sent its own root of that epoch, once. The script then failed one run in eight, on a link that lost
  nothing. A wire drops the unsent statements that the peer's next report does not show it to lack, and no report can show that of a
  twin. So when the report came first, the root was never sent. The same race could drop any objection.
- **Also found,** by a test of many chains. With loss, a statement that was known to be bad drew no second showing. If both sides were
  past the epoch at which one had changed its root keys, neither could check the other's newest root, even with no loss.
- **Fix.** A wire sends each objection at least once. A node that holds a twin answers every advert that differs with both roots. One
  that cannot check a statement shows each root that changed the terms for the next, on that link alone, with pauses that start again
  for a new contact.
- **Test.** In `driftcast-core/tests/core/history.rs`: `a_root_that_is_shown_on_a_wire_...`, `a_twin_reaches_the_issuer_in_short_and_lossy_...`
  and `a_forger_draws_roots_only_on_its_own_link`.
- **Cost.** While a twin is held, two more roots for each neighbour that differs. After a rotation, a forger can draw the roots more
  often, but no longer on the node's other links.
