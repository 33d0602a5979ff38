# Read errors that outlasted a start lost what had been fetched

- **Scripts:** `long_read_errors_at_start_forget_progress`, also with `--journal`. A journal that fails past its start has no script.
- **Found by:** A model that fixed the store, as a cost of an earlier fix.
- **How it showed:** A release or its journal could not be read for the first 20 s of a start, and 600 KB of progress were gone.
- **Cause:** The node was given the cache only once. It removed the payloads that no release named, and took an unread journal for an empty one.
- **Fix:** The store sets aside what it cannot read, and what may belong to that. The node asks again, ever less often, and takes them back.
  They give way to a write that has no other room, so a bad sector blocks nothing.
- **What failed:** Nothing failed.
- **Test:** `read_errors_that_outlast_a_start_cost_no_file_and_no_release`, and
  `the_files_of_a_release_that_can_never_be_read_give_way_when_their_room_is_needed` for the fix's own risk.
- **Cost:** A journal that fails past its start counts only up to there. Unread notes, and an unread journal that got new symbols, were
  [fixed later](unread-notes-and-journals.md).
