# A peer's reports overran a spent budget, and shut revocations out

Scripts: `spent_budget_never_refills`, `honest_gateway_overruns_truck_budget`, `metered_truck_stops_answering_polls`, `metered_gateway_mutes_its_trucks`, `spent_budget_truck_never_hears_revocation`.

- **Found by** models that tested the links and radios.
- **How it showed.** A wire with a budget of 100 kB a day carried that in 102 s. Ordinary data never resumed, and trucks that were
  connected, or came back, never got a revocation.
- **Cause.** An end that held back could not report at all. Its peer took that for an outage and asked every 2 s, which was billed. The
  polls for those reports used up the upkeep, and the UDP window then stalled for good, for urgent frames too.
- **Fix.** A peer state says that its sender holds back, and has a digest of its urgent versions. The wire then carries only what leads to
  an urgent version that an end lacks, from the reserve, and short notices from upkeep. All of it backs off. Urgent frames pass a stalled
  window now and then, and the reserve answers the polls that follow them. The last quarter of the upkeep answers no polls. On a radio,
  upkeep pays for an advert when a neighbour may know more.
- **Test.** Most of `driftcast-core/tests/core/wires/budgets.rs`, and the two `metered_*` scripts for UDP.
- **What failed.** An earlier attempt let the reserve pay for a stamp to echo, which mended only the lost frame. Its backoff, its split
  horizon and several of its tests are kept here.
- **Cost.** While a budget holds back, the wire brings no heartbeat and no word of routine releases. `Allowance` has a new field. A peer of
  an earlier release still asks every 2 s.
