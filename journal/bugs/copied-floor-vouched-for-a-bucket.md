# A copied floor vouched for a bucket

- **Found by** `bench/promises.py --bucket`, in the first run of its claim `jobs_wait_for_review`.
- **How it showed.** A machine was restored from files, with its floor, and took routine jobs at once. Had the bucket been restored too, nothing would have shown
  that a revocation was forgotten.
- **Cause.** With a bucket, only a floor that was lost or ahead counted as a restore. The history explorer assumed the same.
- **Fix.** A copied floor counts as a lost one does. The explorer's seeds 23 and 40000174 then showed a machine that took its restore for an earlier one,
  which the other machine ended during an outage. With a bucket, each lost or copied floor is now a restore of its own, up to eight that nothing has followed.
- **Cost.** After a machine with the heartbeat key is moved by copying, the operator runs `issuer resume`, as without a bucket.
- **Test.** `a_machine_whose_floor_is_a_copy_...` in the issuer's tests, and `a_restore_during_an_outage_...` in the lab's `histories.rs`.
