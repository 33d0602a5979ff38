# The issuer kept heartbeats from a crowded gateway

Script: `issuer_keeps_heartbeats_from_a_crowded_gateway`.

- **Found by** a model that tested gateways.
- **How it showed.** The gateway got only every third heartbeat, and a truck with `confirm=1m` went unconfirmed for 211 s.
- **Cause.** A crowded gateway's guests keep their heartbeats to themselves until its own is overdue, and the issuer followed that rule too.
- **Fix.** The issuer is exempt.
- **Test.** The script.
- **Cost.** None.
- **Left.** A relay that names a crowded gateway, and is its only source, still follows the rule.
