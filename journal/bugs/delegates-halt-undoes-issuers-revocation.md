# A delegate's halt undid the issuer's revocation

Script: `delegates_halt_undoes_issuers_revocation`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** A truck with the revocation took the delegate's stale general bundle.
- **Cause.** Only a machine without the bucket made a halt give way. A halt that was run twice was fully urgent too.
- **Fix.** In a delegated class, an urgent halt claims the version just above the last urgent one that its signer knows.
- **Test.** The script, and `delegates_old_bundle_gives_way`.
- **Wrong guess.** The first staged version is too high here, since the rollout may have begun after the unheard revocation.
- **Cost.** See [Old bundles give way](../old-bundles-give-way.md).
