# A `revoke` after a delegate's removal hid that delegate's revocation

Script: `revoke_after_removal_hides_delegates_revocation`.

- **Found by** a model that tested other fixes.
- **How it showed.** A plain rotation dropped a delegate, and the issuer's own key was revoked later. The issuer then heard the delegate's revocation.
  `issuer status` only warned, and a routine job undid it.
- **Cause.** `void::is_spared` asked whether the last revocation's root lists the key. One that was dropped before passed for revoked, so its release was kept only as a leftover.
- **Fix.** A delegate's key is revoked only if the root that dropped it is a revocation.
- **Test.** `a_delegates_key_counts_as_revoked_only_if_a_revocation_dropped_it`, and the script. Both failed before.
- **Cost.** A stolen delegated key that a plain rotation dropped is not made void by a later `revoke`. Its class must be published or retired.
