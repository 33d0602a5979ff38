# A gateway answered from an address that it had lost

Script: `gateway_answers_from_lost_address`.

- **Found by** a model that tested the links.
- **How it showed.** A truck that named two addresses of one gateway was cut off for good when the first went.
- **Cause.** A guest was known by its own address alone, and kept the gateway's address that it had reached first.
- **Fix.** A guest is a pair of addresses, so such a truck is two guests, as it has two wires.
- **Test.** The script.
- **Cost.** Such a truck takes two places in the table.

## A gateway asked for its guests' routes from the wrong address, and too often

- **How it showed.** With the main default route gone, a second uplink with its own table admitted nobody, and showed no error. With 15,000 guests, five unrelated route changes a second took 90% of a core.
- **Cause.** A guest's route was looked up from the wildcard address, and again for every guest at each netlink event.
- **Fix.** It is looked up from the address that the guest used, and a failure counts as a send error. Events no longer visit guests: their source is fixed, the kernel refuses a frame when a route
  narrows, and narrow routes are looked at in turn. That gateway now takes 15%, where it took 13% with no changes.
- **Test.** `a_gateway_serves_an_uplink_that_only_its_own_routing_table_knows` and `ipv4_peers_survive_every_upset`. No test holds the processor time.
