# Forged pushes muted a wire

Script: `forged_push_mutes_a_wire`.

- **Found by** a model that tested gateways.
- **How it showed.** Twenty datagrams of 10 bytes a second, under the issuer's address, kept a gateway from asking for a revocation.
- **Cause.** Every frame of an unfinished push held the node for another 200 ms, and nothing showed who had sent it.
- **Fix.** A push needs the wire's [seal](../seals.md). Only a frame that brings a new, verified release or root holds the node, which also protects a wire to an earlier release.
- **Test.** The script, and `forged_handshake_unseals_a_wire`.
- **Cost.** A truck that loses the first frame of a push may ask for what the later ones are about to bring.
