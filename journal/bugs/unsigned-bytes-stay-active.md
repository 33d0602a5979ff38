# Unsigned or retired bytes stayed in `active/`

- **Scripts:** `damage_ignored_while_check_runs`, `failed_withdrawal_is_never_retried`, `retired_bundle_put_back_is_not_noticed`
- **Found by:** A model that tested the device.
- **How it showed:** An overwritten bundle stayed while its successor was checked, or after one failed unlink. A restore brought a
  retired class back.
- **Cause:** The node reacted to each event once. It dropped a report of damage while the class was busy, and never retried a
  withdrawal. The sentry compared only the files that it already knew.
- **Fix:** One job on the disk's lane removes every file that the catalog does not show. It runs after damage, at each retry and
  each half hour, and when the sentry sees a new name. Only a running activation puts a verdict off, and the file is then hashed
  again.
- **Test:** In `crates/driftcast-lab/tests/bad_disks/`: `damage_is_acted_on_while_the_next_version_is_being_checked`,
  `unsigned_bytes_go_and_the_alarm_ends_whichever_operation_fails` and
  `a_file_that_is_put_back_goes_again_if_its_class_is_retired_or_waiting`. The third script stays, for the sentry.
- **What failed:** Nothing failed.
- **Cost:** `Storage` has a new required method. Each retry lists the store and reads the floor.
