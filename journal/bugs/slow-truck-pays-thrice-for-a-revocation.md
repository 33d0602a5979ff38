# A slow truck paid thrice for a revocation

Script: `slow_truck_pays_thrice_for_a_revocation`.

- **Found by** a model that tested the fixes to gateways.
- **How it showed.** With `rate=4kbit`, a revocation of 100 bytes cost 1,260 bytes and 2 s, instead of 353 bytes and 0.2 s.
- **Cause.** [A second of that rate](push-ignores-a-trucks-rate.md), rounded down, is 256 bytes. So even the smallest push became a call and a link.
- **Fix.** A push of one frame always goes, since a link could not send that frame more slowly.
- **Test.** The script.
- **Cost.** A long frame that a slow truck has not yet acknowledged is repeated after a second.
