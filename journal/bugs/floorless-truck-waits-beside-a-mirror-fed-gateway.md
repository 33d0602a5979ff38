# A truck without its floor waited beside a gateway that reads a mirror

Script: `floorless_truck_waits_beside_a_mirror_fed_gateway`.

- **Found by** a model that tested the whole system.
- **How it showed.** The truck had no bundle for 594 s.
- **Cause.** The link hurried heartbeats only for its own node, and looked at that need only between polls.
- **Fix.** It also hurries for a wire's peer that says `awaits_heartbeat`, if the budget has room. A held poll is given up for that, once it has lasted one `poll`.
- **Test.** The script. The truck recovers in 114 s, since it can wait for the issuer's next heartbeat and then for the gateway's next fetch.
- **Cost.** A poll a minute while a peer waits, and one new connection.
- **What stays.** A radio's advert has no such field, and a gateway does not pass the need on: `floorless_truck_waits_two_hops_from_a_mirror`. Both need a change to the frames, which was not tried.
  To hurry whenever a node has another link would take an idle month from 6 MB to about 30 on each truck that has a radio.
