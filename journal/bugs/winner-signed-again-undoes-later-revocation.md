# Signing a winner again after a rotation undid a later revocation

Script: `winner_signed_again_undoes_later_revocation`.

- **Found by** a model that tested the issuer.
- **How it showed.** A truck gave up the latest revocation for an earlier one that had been signed again under a new root.
- **Cause.** That raised the decision into the new epoch without `revoked_before`, so devices took it for an operator who overrules a thief.
- **Fix.** A repeat sets the field by the same function as a publication, and [the check before signing](../one-check-before-signing.md) tries it against an unheard revocation.
- **Test.** The script.
- **Cost.** A few bytes in such a statement.
