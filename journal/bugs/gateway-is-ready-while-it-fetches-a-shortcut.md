# A gateway was ready while it fetched a revocation's own release

Script: `gateway_is_ready_while_it_fetches_a_shortcut`.

- **Found by** a model that tested the fix for [a gateway that starts behind](../ready-gateways.md).
- **How it shows.** A revocation takes 100 s to fetch, and has a large routine successor. `/ready` gives 200 after 64 s, while the gateway still has the revoked bundle.
- **Cause.** Only urgent bytes extend the wait, and `Node::needs` counted only the payloads of each class's newest release. The revocation's own payloads belong to an earlier one.
- **Fix.** It counts the urgent payloads of every release that the class holds.
