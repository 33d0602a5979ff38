# A base that was signed without the bucket cleared listed ids

Scripts: `outage_base_clears_a_listed_id`, `mass_revocation_waits_for_the_bucket` and `flapping_bucket_clears_a_carried_addition`.

- **Found by** a model that tested lists.
- **How it showed.** One machine added an id as bulk. Another, without the bucket, then signed a base that lacked it, and a truck called the id clear.
- **Cause.** A device notices only an urgent release whose signer had not heard of another, and a base is never urgent.
- **Fix.** A machine without the bucket signs no base. Its additions go in the urgent part. A machine that must replace that file unread puts them back from the log.
- **Test.** The scripts.
- **Cost.** At first, more than 2,000 additions that were not urgent waited for the bucket. They now go in [a base whose loss a device notices](../list-log.md#a-mass-revocation-without-the-bucket).
