# A thief's class behind a gateway was not reported

Script: `thiefs_class_behind_a_gateway_is_not_reported`.

- **Found by** a model that tested the known issues.
- **How it showed.** After `revoke --overrule`, a truck kept a class that the thief had made up. No status named it, and `retire` was refused.
- **Cause.** The truck sent the release back, but only the issuer's own node took a release that is not upheld.
- **Fix.** Any node passes one on from a link, if the heartbeat leaves its class out. It never fetches or activates it.
- **Test.** The script.
- **Cost.** A revoked key can make each node send four statements, ever less often.
- **Limits.** A node reports four classes at a time, and the next once one is retired or published. Whoever still uses the revoked key can fill those places.
