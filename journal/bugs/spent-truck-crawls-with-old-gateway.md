# A spent truck crawls beside an earlier gateway

Script: `spent_truck_crawls_with_old_gateway`. Found by a model that tested links.

- **Showed:** with 60 classes and `mtu=200`, five of ten revocations had come from a c62db97 gateway after 280 s.
- **Cause:** an earlier release was shown one page of the inventory in each notice, and the pauses between notices double.
- **Fix:** a notice to such a peer, if it may know more, starts a sweep of all pages, one in each answer time. A new urgent version starts the pauses again.
- **Test:** `a_spent_truck_shows_an_earlier_release_its_whole_inventory`.
- **Cost:** upkeep pays for the sweeps, so a very small budget still slows them. The gateway's routine answers are billed.
