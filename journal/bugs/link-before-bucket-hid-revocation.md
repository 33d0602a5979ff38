# A link that came back before the bucket hid a revocation

Script: `link_before_bucket_hides_outage_revocation`.

- **Found by** a model that tested the issuer's history.
- **How it showed.** After a long outage, no device got a revocation that was made in it, and both machines' status passed.
- **Cause.** A merge looked for unlogged decisions only among the heads. The gap below an overheard release had already hidden this one.
- **Fix.** Releases of the issuer's own key that were only overheard do not count when those heads are found.
- **Test.** The script.
- **Cost.** An alarm lasts until an operator answers it. See [the account](../evidence-only-grows.md).
