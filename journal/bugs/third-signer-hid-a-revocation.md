# A third signer's release hid a delegate's replaced revocation

Script: `bucket_colleague_hides_carried_revocation`, `third_signers_revocation_hides_another`.

- **Found by** a model that tested other fixes.
- **How it showed.** A delegate revoked. A second one published, and the issuer then replaced the revocation without having heard of it.
  Nobody was shown a conflict.
- **Cause.** A release's `heard` was the highest version that its signer had heard of, so the second delegate's passed for the first one's.
- **First fix.** The highest urgent version of those. An urgent release of the third signer hid the revocation as before: the second script.
- **Fix.** A version vector, in the issuer's `awareness.rs`. A release gives the highest urgent version that it includes of each other signer, joined
  from the statements of the releases that it replaces. So it needs no look at who wrote what to a shared log, and that code is gone.
  A release without the field counts as knowing of everything up to its urgent version, so an earlier program raises no false conflict.
- **Rejected.** A short list of the latest urgent versions that were heard. A few revocations by others would fill it, and hide the first again.
- **Test.** `a_third_signers_revocations_hide_no_other_...` in the issuer's `tests/forgotten.rs`, and both scripts.
- **Limit.** Beyond 8 other signers, the oldest entries merge into one bound, under which nothing is noticed.
- **Cost.** About six bytes of a delegated release for each other signer. The field is 14, so a stored statement with the unreleased 12 still opens.
