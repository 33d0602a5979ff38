# A third signer's release hid a delegate's replaced revocation

Script: `bucket_colleague_hides_carried_revocation`, `third_signers_revocation_hides_another`.

- **Found by** a model that tested other fixes.
- **How it showed.** A delegate revoked. A second one published, and the issuer then replaced the revocation without having heard of it.
  Nobody was shown a conflict.
- **Cause.** A release's `heard` was the highest version that its signer had heard of, so the second delegate's passed for the first one's.
- **Fix.** It is the highest urgent version of those, so a routine release covers only what it includes.
- **Still open.** The second script: an urgent release of the third signer hides it as before.
- **Cost.** None.
