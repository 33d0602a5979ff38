# A delegate's outage raised a conflict over a revocation that it had read in the bucket

Script: `bucket_delegate_outage_raises_false_conflict`.

- **Found by** a model that tested the day's fixes. The fix of `two_signers_hide_a_revocation` had caused it.
- **How it showed.** A delegate read the issuer's revocation in their bucket, and published twice `--without-store`. The issuer heard the second
  release, and its status failed with a conflict until the delegate reached the bucket again.
- **Cause.** A release's `heard` left out every decision of the log. In a bucket, the log has the other signers' decisions too.
- **Fix.** `heard` also counts what the recent records of a shared log show another signer to have made. The issuer's successive keys are one signer.
- **Rejected.** Leaving a delegate of the bucket out of the check. A revocation that it had not read would then be hidden for the whole outage.
- **Test.** `a_delegate_that_is_cut_off_from_the_bucket_...` in the issuer's `tests/forgotten.rs`.
- **Cost.** None on the air.
- **Limit.** The state keeps the last 64 to 128 records. A revocation that is older can still raise this conflict, during the outage only.
  A delegate's own earlier key in a bucket passes for a third signer.
