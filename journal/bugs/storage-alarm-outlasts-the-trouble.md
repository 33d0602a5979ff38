# The storage alarm outlasted the trouble

- **Scripts:** `storage_trouble_sticks_after_one_failed_sync`
- **Found by:** A model that tested the device.
- **How it showed:** `storage_trouble` stayed after the retry had succeeded.
- **Cause:** Only some kinds of job cleared it.
- **Fix:** It is cleared whenever the node has no job and no retry due.
- **Test:** `the_alarm_ends_whichever_operation_of_an_update_fails` in `crates/driftcast-lab/tests/bad_disks/`.
- **What failed:** Nothing failed.
- **Cost:** None known.
