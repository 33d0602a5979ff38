# Dead guests, symbols sent back and a slow poll wasted a small budget

It had no script.

- **Found by** models that tested the links.
- **How it showed.** A truck forwarded a gateway's own symbols back to it, a dead guest was sent a revocation 36 times in five minutes, and
  a request that another link had met went on. Under 100 kB a day a truck polled every 15 minutes.
- **Cause.** Forwarding did not know where a leaf came from. Repeats began a round trip apart, whatever they cost. The keepalive had no
  upper bound, so it outlasted the gateway's lease of 5 minutes.
- **Fix.** Split horizon. On a spent budget the pause between repeats doubles from a second, and the reserve pays for the report that takes
  a request back. The keepalive is 4 minutes at most, and upkeep may take 30% of the refill to pay for it.
- **Test.** `a_truck_sends_nothing_back_...`, `a_dead_peer_costs_...` and `a_request_that_another_link_has_met_...` in
  `driftcast-core/tests/core/wires/budgets.rs`. The keepalive's bound has none.
- **Cost.** A truck with 100 kB a day spends 27 kB of it on polls and their answers.
