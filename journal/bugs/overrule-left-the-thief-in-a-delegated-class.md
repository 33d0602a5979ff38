# An overruling left the thief in a delegated class

Script: `overrule_leaves_thief_in_delegated_class`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** The issuer's key was stolen, and a truck that was away got the thief's bundle of a delegated class. `revoke --overrule`
  exited 0 and named nothing. The truck took the new root and kept that bundle, until the delegate happened to publish.
- **Cause.** A class that the issuer never published has no candidate, and a delegate's standing passed for a settled one.
- **Fix.** `revoke --overrule` names every class that the old root delegated, and fails. The delegate's next release under the new root
  replaces the thief's. The issuer cannot sign the delegate's last release above it, since it may have missed a later one.
  The issuer's node also takes a replaced key's release that is above its class's newest, so one that a neighbour shows is a conflict.
- **Test.** `an_overruling_names_...` and `a_thiefs_release_of_a_delegated_class_...` in the issuer's `tests/issuer/thefts`, and the script.
- **Cost.** With a delegate, `revoke --overrule` always exits 1.
- **Limit.** A truck behind a gateway cannot show the release. It [calls it disputed](thiefs-delegated-bundle-was-current.md).
