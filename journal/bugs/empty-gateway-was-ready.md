# An empty gateway was ready

Scripts: `empty_gateway_is_ready`, `gateway_is_ready_in_mid_fetch`, `trickling_routine_bundle_keeps_a_gateway_unready`, `gateway_with_an_old_disk_catches_up_or_gives_up`.

- **Found by** a model that tried the product as an operator of autoscaled gateways.
- **How it showed.** `/ready` gave 200 at once on an empty disk, so a balancer sent trucks to a gateway that had no revocation for them.
- **Cause.** The check asked only whether a named peer answered.
- **Fix.** It also waits until the gateway has what that peer offers, or nothing has come for a minute. [ready-gateways.md](../ready-gateways.md) has the design.
- **Test.** The scripts, and those of `CatchUp`.
