# A budget that could not be saved refilled at each restart

Scripts: `unsaved_reserve_refills_at_each_restart`, `read_only_disk_refills_reserve` and `read_only_beam_repeats_a_revocation_at_each_start`.

- **Found by** a model that read the budget's code.
- **How it showed.** A gateway with `budget=1MB`, on a full tmpfs with no budget file, sent 150 kB after each of four restarts in 20 s.
  A full copy-on-write file system refuses the overwrite of an existing file, and so takes the same path. That was not tried.
- **Cause.** A failed save only raised a warning, and each start believed the missing or stale file.
- **Fix.** While saves fail, the general bucket's level is set aside, and ordinary data has only what comes in meanwhile. The level
  returns with the first save that succeeds. A link waits for its first save, since a fast one could spend the bucket before that failed.
  That left the reserve: eight starts in 26 s sent 552 kB of a budget of 1 MB. So `device init` and each start keep two blank files, and a
  budget that has no file takes one over by renaming it. The same starts now send 215 kB, as on a disk with room.
- **A read-only disk.** A beam spent the reserve at each start on a revocation of 1 MB, which it could never finish. While saves fail, the reserve now pays only for what it
  can finish, on every kind of link. Eight starts sent 1,272 bytes, before [announcements](unsaved-beam-announced-no-long-revocation.md) were added. A longer revocation goes at the pace of the refill, and so loses a lead of 7% of the budget.
- **A copy in memory.** Eight starts on a read-only disk still repeated a small revocation for 1.8 times what is allowed. With [a copy under `/run`](../only-elapsed-time-refills.md) they send 69 kB, all at the first start.
- **What remains.** Where nothing can be overwritten, as on a read-only disk or a full copy-on-write one, or the blank files are used up, the
  reserve and upkeep start each boot where the file left them, or full. Each such boot can add 8% of the budget, for small revocations and a beam's repeats of them. No fix keeps both promises: every boot
  finds the same disk, so whatever one may send at once, all may. Starting empty would give a revocation 5 KB in ten minutes on a budget of 1 MB.
  That was tried: the script held, and each start sent 157 bytes in its 3 s. It was dropped, since a promise outranks the cap.
- **Test.** `restarts_that_find_nothing_saved_...` in `driftcast-core/src/budget/tests.rs`, and `spending_that_could_not_be_saved_...` in
  `driftcast/src/link/budget/mod.rs`, with `a_first_save_needs_no_new_file_...` in `file.rs` beside it.
- **Cost.** 16 KiB on each device. On a read-only disk ordinary data goes at the pace of the refill. A start waits for one sync for each budget.
