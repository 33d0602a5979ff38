# An archived object blocked every publication of its class

Script: `archived_checkpoint_blocks_revocation`.

- **Found by** a model that tested the issuer.
- **How it showed.** A fresh runner's revocation failed as an outage, though only the class's old files answered 403.
- **Cause.** Every refusal counted as an outage, which fails a build so that it is not needlessly whole.
- **Fix.** An object that answers 403, or 500 to every try, counts as lost while the catalog can be read.
- **Test.** `objects_that_the_bucket_refuses_...` in `driftcast/tests/bucket/client.rs`.
- **Cost.** An object that answers 500 for 20 s makes a release whole. That was once half a second: see [the retries](../bucket-retries.md).
