# One stale gateway lets a rebuilt issuer sign a second root

Script: `stale_gateway_allows_second_root`.

- **Found by** a model that tested the operator's tools, by reading. A model that fixed the keys' bugs wrote the script.
- **How it showed.** The first rotation used a root key that was still in the issuer's directory, so the key had no note. Rebuilt
  from the first trust file, the issuer believed a gateway that had missed that rotation.
- **Cause.** Nothing that the issuer can reach shows the rotation.
- **Why no rule can tell.** The second rotation has three inputs: the trust file, the copy of the root key and the gateway. All three
  date from before the first rotation, which touches none of them. So they are the same, byte for byte, in a fleet that never rotated.
- **Fix.** Fail closed: with no note, a restored issuer rotates only with `--unheard`. This was first rejected, and the bug called unfixable, since it also
  refuses the fleet that never rotated. But that operator knows whether there was a rotation, and the program does not.
- **Designs that lost.**
  - Write a note at `init`, or put the epoch in the key's file. A copy from before the rotation says epoch 1 in both fleets.
  - Keep a note elsewhere on the issuer's machine. It would pass the script, and be lost with the disk that the script stands for.
  - Refuse to rotate with a key in `ISSUER/keys`. Any second copy of a key has the same flaw, and `revoke` must always work.
  - Derive the new keys from the root key, so that both roots are one. A rebuilt issuer that revokes would then bring back stolen keys.
- **What remains.** The operator's word may be wrong. Twin roots are reported once devices meet, and the next root heals them.
