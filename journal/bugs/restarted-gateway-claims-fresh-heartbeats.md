# A restarted gateway claimed fresh heartbeats

Script: `restarted_gateway_claims_fresh_heartbeats`.

- **Found by** a model that tested gateways.
- **How it showed.** A gateway without its issuer restarted every 100 s. Its truck lacked a revocation after 603 s, and said `current`.
- **Cause.** Each link dated the stored heartbeat to its own opening.
- **Fix.** Links keep no date. `Node::heartbeat_age_us` gives the heartbeat's own age to all who need it.
- **Test.** The script.
- **Cost.** See [the account](../judging-a-gateway.md).
