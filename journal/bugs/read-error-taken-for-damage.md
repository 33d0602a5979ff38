# A read error was taken for damage, or retried for ever

- **Scripts:** `read_error_at_start_deletes_sound_bundles`, `one_read_error_at_start_forgets_progress`,
  `one_read_error_discards_revocation_in_hand`, `unreadable_bundle_blocks_every_patch`
- **Found by:** A model that tested the device.
- **How it showed:** Two seconds of errors at a start deleted sound bundles. One failed read forgot a journal, or a change that
  had come in its statement. A bad sector in a bundle stopped every patch.
- **Cause:** Recovery and the reading of a payload's prefix had no answer between sound and damaged. A patch had no other route
  than its unreadable base.
- **Fix:** An unreadable bundle stays in place, unreported, and is read every 2 s. After 30 s a running device plans without it. A
  start waits up to 10 s for the cache's files. An unreadable prefix is tried again, and its sources are given up only by the rule
  for payloads.
- **Test:** In `crates/driftcast-lab/tests/bad_disks/`:
  `passing_read_errors_on_any_file_cost_neither_the_bundle_nor_a_change_that_came_in_its_statement`,
  `a_bundle_that_cannot_be_read_at_a_start_is_kept_unreported_until_it_proves_sound_or_not` and
  `a_bad_sector_in_the_active_bundle_holds_up_a_patch_for_only_half_a_minute`. The journal's script stays, since only a real disk
  reads lazily.
- **What failed:** Nothing failed.
- **Cost:** A bad sector in the cache puts a start off by 10 s.
