# A revocation needed a writable bucket

Script: `revoke_needs_a_writable_bucket`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** While the bucket refused writes or was out, `revoke` failed and the stolen keys stayed.
- **Cause.** It did without the bucket only if the state there made no sense.
- **Fix.** If the bucket can be read and has the roots that the machine has, a step that it refuses is done on the machine alone. The same
  root is used, so a write that arrives late makes no twin. `revoke` and `accept` take `--without-store` for a bucket that does not answer.
- **Rejected.** Going on unasked when it does not answer. Another machine may have rotated, and a root key in a token has no note to say so.
- **Test.** The script.
- **Cost.** Every class is then disputed, until a second `revoke --overrule` with the bucket, or its next publication.
