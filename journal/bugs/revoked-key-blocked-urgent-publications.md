# A revoked key blocked urgent publications

Script: `revoked_key_blocks_urgent_publications`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** After a plain `revoke`, a thief sent two releases a second to the issuer's link. Every `publish --urgent` failed for an
  overlap, although no device took them.
- **Cause.** The issuer recorded each, and a publication gave way to any urgent decision that it had not seen.
- **Fix.** A heard release of a revoked key, or a suspected thief's of a replaced one, is *void*. An urgent publication never gives way to
  one. It is not recorded if a decision under a later root overrules it, or if only a publication can settle its class already. Without
  that, each would make the publication build its bundle again.
- **Test.** `what_a_replaced_key_goes_on_signing_...` in the issuer's `tests/issuer/thefts`.
- **Cost.** The conflict names the first of the thief's releases, and not the last.
