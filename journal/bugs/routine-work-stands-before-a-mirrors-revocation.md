# Routine work stood before a mirror's revocation

Scripts: `long_listing_stops_a_mirror_on_a_slow_line`, `busy_classes_keep_a_large_revocation_out_of_a_bucket`, `long_block_keeps_a_revocation_out_of_a_bucket` and
`idle_writer_downloads_two_blocks_a_minute`.

- **Found by** a model that tried other systems' field reports. The third was found by looking for the same mistake.
- **Cause.** One thread listed, uploaded and read back, in units of any size. All pages of a bucket's listing also shared the time of 250 entries.
- **Fix.** [Lanes for uploads, and a thread for checks](../mirror-writers.md). Each page of a listing has its own limit, which an issuer's bucket gains too.
