# `rollback --unheard` replaced nothing

Script: `rollback_unheard_replaces_nothing`.

- **Found by** a model that read the help of 0.2.0 against its code.
- **How it showed.** A restored issuer's `rollback --urgent --unheard` exited with 0, and the truck kept the forgotten revocation that the help promised to replace.
- **Cause.** The flag only set the decision's urgency. The issuer then made the rollback [give way](../old-bundles-give-way.md), as it did without the flag.
- **Fix.** The flag reaches the issuer as consent, and the release has [its own urgent version](../real-urgent-versions.md).
