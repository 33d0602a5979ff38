# A second-hand heartbeat delayed confirming

Script: `second_hand_heartbeat_delays_confirming`.

- **Found by** a model that tested gateways.
- **How it showed.** A connected truck with `confirm=5m` went unconfirmed for 508 s after it had met another truck.
- **Cause.** The wait for the next heartbeat counted from the last one's arrival, whatever its date.
- **Fix.** The truck asks when the heartbeat's own age has passed `confirm`.
- **Test.** The script.
- **Cost.** See [the account](../judging-a-gateway.md).
