# A full disk evicted nothing for a large update

Script: `full_disk_never_evicts_for_large_update`.

- **Found by** a model that tested the device's store.
- **How it showed.** An urgent 9 MB bundle stuck at 3 MB, beside 24 MB that was held for other classes.
- **Cause.** Only the write of a whole payload or bundle made room, and a large payload never became whole without its journal.
- **Fix.** A journal's write makes room too.
- **Test.** In `crates/driftcast-core/tests/core/superseding/room.rs`:
  `a_journal_that_meets_a_full_disk_evicts_what_is_held_for_others`.
- **Cost.** None known.
