# A slow clock gave a forgotten version again

Script: `slow_runner_reuses_version_after_restore`.

- **Found by** a model that checked a record under load.
- **How it showed.** A runner five minutes slow revoked, the bucket was restored, and its next job gave another bundle the same version.
- **Cause.** While a clock is behind the last release's date, each version is the one before and a step.
- **Fix.** With a bucket, a version is no lower than the bucket's time, as far as the 15 minutes by which S3 lets clocks differ.
- **Test.** `a_machine_with_a_slow_clock_signs_above_what_a_restored_bucket_has_forgotten`.
- **Cost.** A bucket whose clock is fast moves versions ahead, by at most those 15 minutes.
