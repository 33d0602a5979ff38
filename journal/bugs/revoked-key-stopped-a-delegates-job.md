# A revoked key stopped a delegate's job

Script: `revoked_key_stops_delegates_job`.

- **Found by** a model that tested the fixes for stolen keys. The fix for [a thief's unheard class](thiefs-unheard-class-outlived-revoke.md) had brought it in.
- **How it showed.** A revoked key sent an urgent release to a delegate. Its `issuer status` said that this won, and its routine job was refused.
- **Cause.** The relay now passes on a replaced key's release that is above all that it has. A delegate knows of no revocation, and took it
  for a colleague's.
- **Fix.** A delegate ignores such a release, as it did before. It still hears of one that a device keeps against the delegate's later release.
- **Test.** `what_a_revoked_key_signs_does_not_stop_...` in the issuer's `tests/issuer/thefts`, and the script.
- **Cost.** It ignores the issuer's own release in the same way, if a rotation came before it heard of that.
