# A thief's class that nobody had heard outlived the revocation

Script: `thiefs_unheard_class_outlives_revoke`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** A gateway got the thief's class while the issuer's daemon was down. After `revoke --overrule` it stayed active, no
  command named it, and `retire` was refused.
- **Cause.** A revoked key [may add no class](revoked-key-made-up-classes.md), so the issuer dropped what the gateway showed it.
- **Fix.** The issuer keeps up to 64 such names apart from its classes. `issuer status` warns of them, and `retire` takes them. Once the
  list is full, `retire` takes any name.
- **Rejected.** Failing `issuer status`. The issuer cannot tell a gateway from the thief, who could then fail it at will.
- **Test.** `a_thiefs_class_that_a_device_shows_...` in the issuer's `tests/issuer/thefts`, and the script.
- **Limit.** Only a device that is the issuer's neighbour can show a revoked key's release, since no other node passes one on.
