# A file that could not fit filled the disk again every two seconds

Scripts: `refused_journal_is_written_for_ever`, and `full_disk_rewrites_checkpoint_for_ever`, which a Rust test replaces.

- **Found by** models that tested the payloads and the store.
- **How it showed.** An evicted checkpoint no longer fitted, and with 0.8 MB free the device wrote 8 MB in 20 s. With 900 KB free and a release
  of 3 MB, an idle daemon wrote 13 MB in 30 s, or 38 GB a day. It now writes 0 bytes in those 30 s.
- **Cause.** Writing was the only way to learn whether a journal, a payload, a scratch file or a bundle fitted.
- **Fix.** One rule in `job/vain.rs` covers all four. After a refusal, each try notes its length and the reported room. A try is left out
  unless the room has grown, or it is shorter by an eighth. It still counts as a refusal, so evictions go on. A refusal is forgotten after an hour, or
  after a minute for urgent work, in case it had a cause that the free room does not show.
- **What failed.** The first fix covered only payloads that no update waited for. The second, fa97bb4, was this rule with two faults, and was undone:
  - It remembered a refused bundle by its class. So it refused a later release of the active bytes, which needs no room, and evicted a checkpoint for that.
    A refusal now names the version.
  - It always tried when the disk reported no room at all, so a daemon run by root wrote into the blocks that ext4 keeps for root. The room that
    root is told of now includes those blocks.
- **It failed by chance** while tries were compared by how many bytes they lacked. Each try of a journal has other symbols, so its length varies by
  some hundred bytes, and every new low wrote 0.9 MB again. That went on for 12 s in two of six runs, and once failed the script.
- **Not chosen.** A back-off by time, which leaves a revocation waiting long after room has come back. Believing the reported room, since a disk
  that compresses takes more. Reserving room with `fallocate`, which flash file systems lack.
- **Tests.** `an_update_that_cannot_fit_...` and `a_checkpoint_that_no_longer_fits_...` in `driftcast-core/tests/core/jobs.rs`.
- **Limits.** A user's quota does not show in the free room, so under one the tries still write. So do those of a bundle that fits while the
  floor's own disk is full.
- **Cost.** One `statvfs` for each try after a refusal.
