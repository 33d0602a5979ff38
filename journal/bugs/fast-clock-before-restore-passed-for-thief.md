# What a fast clock signed before a restore passed for a thief's

- **Found by** a model that read the issuer's code, and then shown on the real programs by the model that fixed it.
- **How it showed.** An issuer published twice with a clock an hour fast, was restored from before that, and published a routine release. It then heard the second
  forgotten one. `issuer status` said "suspected theft" and advised `revoke`. With a right clock it did not.
- **Cause.** That release's parent was unknown and higher than the new one, so the gap was taken to hide it. A release that knew of the issuer's own cannot have been forgotten.
- **Fix.** An heir hands on the restore's blind spot. A release that lacks it, and passes for an heir only by a gap, counts as forgotten. The issuer's own becomes a stray, so the two are a conflict.
- **Test.** `what_a_fast_clock_signed_before_a_restore_is_a_conflict_and_what_follows_the_restore_a_theft`.
- **Cost.** A thief who has a key from before the restore and drops the blind spot causes a conflict, and no theft alarm. He could do that already by not naming the issuer's release.
