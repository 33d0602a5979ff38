# A forgotten revocation was undone in silence

Script: `forgotten_revocation_undone_in_silence`.

- **Found by** the explorer, and then on the real programs by a model that tested the operator's tools.
- **How it showed.** A restored issuer published its old list with `--unheard`. The gateway dropped the revocation, and told nobody.
- **Cause.** A device reported only a release that it kept, and no node took a lower statement with a lower urgent version.
- **Fix.** An urgent version above all that the newest release names was not known to its signer. A device saves such a release when it gives it
  up, and sends it after heartbeats. Any node takes it as a rival and passes it on.
- **Test.** The script, `tests/mesh.rs`, and a promise of the exhaustive check.
- **Cost.** A few statements on the air. The report ended with the class's [next publication](second-publication-hides-forgotten-revocation.md). A release under a later root
  was not reported against, until releases [named the last revocation of keys](../what-a-rebuilt-issuer-may-publish.md).
