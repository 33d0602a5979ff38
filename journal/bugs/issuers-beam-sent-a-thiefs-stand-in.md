# The issuer's beam sent a thief's release in place of one that it lacked

Script: `issuers_beam_sends_thiefs_stand_in`, `issuers_full_relay_beams_thiefs_release`.

- **Found by** a model that tested other fixes. [The stand-in of a mere relay](relays-beam-drops-held-revocation.md) had caused it.
- **How it showed.** While status said `suspected theft`, a truck that heard only the issuer's beam activated the thief's bundle. The honest
  fix was not yet whole in the issuer's node.
- **Cause.** That node takes no class, so it had a stand-in like any relay. Only the newest release was checked for having come from the
  issuer. A shortcut had the same gap.
- **Fix.** The issuer's beam sends a former release only if a delegate signed it, or the issuer's own newest names it as its urgent version.
- **Test.** The two scripts, which failed before.
- **What the fix broke.** A revocation that a rotation has signed again has a new version, and so was no shortcut (`issuers_beam_has_no_shortcut_after_rotation`).
  The node now remembers the last urgent decision that the issuer handed it, until a restart.
- **Cost.** That beam has no shortcut if its node holds only routine releases after a revocation, or if a delegate's release has followed
  the issuer's.
