# A revoked key made up classes on a rebuilt issuer

Script: `revoked_key_makes_up_classes_on_rebuilt_issuer`.

- **Found by** a model that tested the fixes for stolen keys. The fix for `rebuild_strands_unlisted_class` had brought it in.
- **How it showed.** After a rebuild and a revocation, the thief added 256 classes to the issuer, and each failed `issuer status`.
- **Cause.** A restored issuer took any release of an earlier key for a class that it had forgotten.
- **Fix.** No release from before a revocation adds a class.
- **Test.** `a_revoked_key_makes_up_no_class_...` in the issuer's `tests/issuer/thefts`, and the script.
- **Cost.** A rebuilt issuer that revokes only warns of a class that its trust file lacked, since a thief could sign the same.
- **Limit.** A second rebuild forgets the revocation. Only another, or `resume`, then stops the old key.
