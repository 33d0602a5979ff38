# A large release stalled a crowded gateway

It has no script, since it needs thousands of nodes.

- **Found by** a model that loaded a gateway with 20,000 real nodes.
- **How it showed.** The gateway took 58 s to fetch 8 MB that it fetches in 2.5 s alone, and a revocation meanwhile took 44 s.
- **Cause.** It announced the release before it had the payload. Each guest's request then made its link list every leaf that had come so far, on the thread that was fetching the rest.
- **Fix.** Guests [draw from a stock](../stateless-transfers.md), which tells them to wait. A gateway with over 128 links serves those only whole payloads, and a crowd is told of a routine release once it is whole.
- **Test.** `a_node_with_too_many_wires_serves_them_only_whole_payloads`, and `what_the_stock_lacks_is_awaited_and_then_requested_of_a_link`.
- **Cost.** Beyond 128 links, a guest's transfer begins only when the gateway's own has ended.
