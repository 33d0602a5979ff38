# A truck stayed with a stale gateway behind a load balancer

Script: `truck_stays_with_a_stale_gateway_behind_a_balancer`.

- **How it showed.** A gateway lost the issuer and went on answering. The balancer kept the truck's port with it, and the name had no other address to try.
- **Cause.** A truck changed its port only when its gateway was silent.
- **Fix.** If the name has no other address of the same IP version, each round of the search also sends an *inquiry* from three new ports. A gateway answers that with the age of its heartbeat, in as many bytes, and keeps nothing.
  The truck takes the new port if that gateway is fresher by a whole heartbeat, or if nothing of a revocation has come for four minutes.
- **Not chosen.** To move blindly needs no new frame. But all gateways are stale while the issuer is down, so every truck would leave a dead row behind at each round, and a full table would evict live ones.
- **Test.** The script, in which the revocation takes three minutes.
- **What is left.** A gateway of 0.2.0 answers an inquiry with a challenge, which is ignored. A truck with a fixed port cannot move.
