# A truck left a gateway that had caught up, for that same gateway

- **Found by** CI, where `one_key_signs_a_panels_class` counted five guests at a gateway with three trucks. It did so in eight of eight runs.
- **How it showed.** A gateway started before its issuer. Some seconds after it had caught up, each truck moved to a new port, and so had two rows. After an issuer's outage, much of a fleet could have done that.
- **Cause.** A truck that looks behind a load balancer compared the answer to its inquiry with the age that its gateway had admitted at the last keepalive. That age was out of date, and both came from one gateway.
- **Fix.** The gateway in use counts as no staler than the truck's own heartbeat. Polling it beside each inquiry would be more exact, but would add to what a metered truck pays for each round.
- **What is left.** A truck that asks for heartbeats seldom, or has a fast clock, can still make one needless move. It costs a handshake, and a row for five minutes.
