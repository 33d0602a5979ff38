# A budget that could not be saved refilled at each restart

Script of what is still open: `unsaved_reserve_refills_at_each_restart`.

- **Found by** a model that read the budget's code.
- **How it showed.** A gateway with `budget=1MB`, on a full tmpfs with no budget file, sent 150 kB after each of four restarts in 20 s.
  A full copy-on-write file system refuses the overwrite of an existing file, and so takes the same path. That was not tried.
- **Cause.** A failed save only raised a warning, and each start believed the missing or stale file.
- **Fix.** While saves fail, the general bucket's level is set aside, and ordinary data has only what comes in meanwhile. The level
  returns with the first save that succeeds. A link waits for its first save, since a fast one could spend the bucket before that failed.
- **What remains.** The reserve and upkeep still start where the file left them, or full. Nothing tells one restart from the last, and
  emptying them would let a full disk keep a revocation out. So each such restart can add 8% of the budget, of which 7% is urgent data.
  Eight starts in 26 s sent 552 kB of a budget of 1 MB, against 215 kB on a disk with room.
- **Test.** `restarts_that_find_nothing_saved_...` in `driftcast-core/src/budget.rs`, and `spending_that_could_not_be_saved_...` in
  `driftcast/src/link/budget/mod.rs`.
- **Cost.** On a full or read-only disk ordinary data goes at the pace of the refill. A start waits for one sync for each budget.
