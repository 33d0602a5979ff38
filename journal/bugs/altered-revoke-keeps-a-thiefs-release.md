# An altered revocation of keys kept a thief's release valid

Script: `altered_revoke_keeps_a_thiefs_release`.

- **Found by** a model that tested the fixes to what holders offer.
- **How it showed.** A list was added to the proposal of `issuer revoke`. A truck with that root activated the stolen key's release.
- **Cause.** Only `accept` refused the list, and the root was valid by then. It had the true root's body, so it was no twin either.
- **Fix.** The root's [list of names](../honoured-releases.md) was withdrawn. No release had this bug.
- **Test.** The script.
- **Cost.** The two bugs that the list mended are open again.
