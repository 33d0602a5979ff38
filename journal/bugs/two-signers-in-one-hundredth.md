# Two signers in one hundredth of a second shared a version

Script: `two_signers_in_one_hundredth_share_a_version`.

- **Found by** a model that tested the fixes to the issuer.
- **How it showed.** The issuer and a delegate revoked under one version. Their gateways kept different bundles, and nobody reported a conflict.
- **Cause.** Each key kept to [its lane](two-signers-revoked-under-one-version.md) only while the versions were ahead of the clock.
- **Fix.** In a delegated class it always does.
- **Test.** The script.
- **Cost.** A command in such a class returns up to 0.32 s later. The release leaves as soon as before.
- **Limits.** An earlier program keeps to no such lane, and nor do two signers that are each cut off from a bucket.
