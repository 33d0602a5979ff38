# A slow truck paid thrice for a revocation

Script: `slow_truck_pays_thrice_for_a_revocation`.

- **Found by** a model that tested the fixes to gateways.
- **How it showed.** With `rate=4kbit`, a revocation of 100 bytes cost 1,260 bytes and 2 s, instead of 353 bytes and 0.2 s.
- **Cause.** [A second of that rate](push-ignores-a-trucks-rate.md), rounded down, is 256 bytes. So even the smallest push became a call and a link.
- **Fix.** A push of one frame always goes, since a link could not send that frame more slowly.
- **Test.** The script.
- **Cost.** A long frame that a slow truck has not yet acknowledged is repeated after a second.

## The second cause

The script later failed once on an overloaded machine. With the gateway and the truck stopped at random for up to 0.4 s, one run of four paid 520 to 639 bytes for each of its last four revocations.

A truck stops being quiet while it lacks a revocation, and that was judged only when a reply came. If a heartbeat outran a push, the keepalive's reply came at just such a moment, and the next was ten minutes away.
Each later push then drew a report, its answer and a heartbeat. The truck now goes quiet again within a second. Four runs with those stops then paid 353 bytes for each of their last four.

We first judged it afresh every second, both ways. That made a slow activation draw the same report.
