# A truck without its floor waited beside a gateway that reads a mirror

Script: `floorless_truck_waits_beside_a_mirror_fed_gateway`.

- **Found by** a model that tested the whole system.
- **How it showed.** The truck had no bundle for 594 s.
- **Cause.** The link hurried heartbeats only for its own node, and looked at that need only between polls.
- **Fix.** It also hurries for a wire's peer that says `awaits_heartbeat`, if the budget has room. A held poll is given up for that, once it has lasted one `poll`.
- **Test.** The script. The truck recovers in 114 s, since it can wait for the issuer's next heartbeat and then for the gateway's next fetch.
- **Cost.** A poll a minute while a peer waits, and one new connection.
- **Two hops away.** A gateway does not pass the need on: `floorless_truck_waits_two_hops_from_a_mirror`. That would need a count of hops in the frames, or two gateways that name each other would
  hurry for ever. Instead a node that keeps a mirror, or has a UDP link that only listens, fetches every heartbeat by default, as its UDP link would. Its trucks judge it by that age in any case.
- **What stays.** A radio's advert has no such field. To hurry whenever a node has a radio would take an idle month from 6 MB to about 30 on each such truck.
