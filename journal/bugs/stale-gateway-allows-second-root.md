# One stale gateway lets a rebuilt issuer sign a second root (open)

Script: `stale_gateway_allows_second_root`.

- **Found by** a model that tested the operator's tools, by reading. A model that fixed the keys' bugs wrote the script.
- **How it showed.** The first rotation used a root key that was still in the issuer's directory, so the key had no note. Rebuilt
  from the first trust file, the issuer believed a gateway that had missed that rotation.
- **Cause.** Nothing that the issuer can reach shows the rotation.
- **Tried.** No rule was found that tells this from a fleet that never rotated, whose rebuilt issuer must be able to go on. Twin
  roots are reported once devices meet, and the next root heals them.
