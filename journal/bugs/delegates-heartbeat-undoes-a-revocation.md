# A delegate's heartbeat undid the issuer's revocation

- **Scripts:** `delegates_heartbeat_undoes_issuers_revocation`
- **Found by:** A model that tested the fixes to the store.
- **How it showed:** The issuer revoked in a delegated class. A device that then lost its floor met the delegate, who had not heard, and went back.
- **Cause:** The fix that gave delegates a heartbeat took one signer's word, although others may publish the class too.
- **Fix:** That word counts only with a fresh heartbeat from the issuer and from each delegate of the class, at the highest version.
  The issuer lists its own last release of such a class, under an id that no earlier program takes for the class's.
- **Test:** `a_delegate_that_missed_the_issuers_revocation_does_not_undo_it` and `a_class_with_two_delegates_waits_for_both`.
- **What failed:** Waiting for the issuer's heartbeat alone was not built: it said nothing of the class, so a relay could hide the revocation.
- **Cost:** One more listing for each delegated class that the issuer has published. Such a device waits for every signer.
  An issuer that has forgotten its own release in a restore cannot list it.
