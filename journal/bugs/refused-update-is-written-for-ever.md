# An update that could not fit filled the disk again every two seconds

Script: `refused_journal_is_written_for_ever`.

- **Found by** a model that tested the store.
- **How it showed.** With 900 KB free and a release of 3 MB, an idle daemon wrote 13 MB in 30 s, or 38 GB a day.
- **Cause.** Writing was the only way to learn whether a journal, a bundle, a scratch file or a needed payload fitted. The
  [earlier fix](full-disk-rewrites-checkpoint-for-ever.md) covered only payloads that no update waited for.
- **Fix.** One rule in `job/vain.rs` replaces that fix, for all four and for urgent work too. After a refusal, each try notes by how much the
  reported room is too little. It is left out if one that was no further from fitting has failed. It still counts as a refusal, so evictions go on.
- **Not chosen.** Believing the reported room, since a disk that compresses takes more. Reserving room with `fallocate`, which flash file systems lack.
- **Test.** `an_update_that_cannot_fit_is_not_written_again_until_there_is_room` in `driftcast-core/tests/core/jobs.rs`.
- **Limits.** A user's quota does not show in the free room, nor does what a disk keeps for root, so there the tries still write. So
  do those of a bundle that fits while the floor's own disk is full.
- **Cost.** One `statvfs` for each try after a refusal.
