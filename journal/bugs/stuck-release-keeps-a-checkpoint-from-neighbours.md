# A release that was stuck kept an evicted checkpoint from neighbours

No script.

- **Found by** a record of real daemons under load.
- **How it showed.** A relay's disk was full for 4 s. It showed two classes as `current`, but gave its two neighbours nothing of them for 140 s,
  until a restart. It had a rejected release of a third class.
- **Cause.** A checkpoint that has made way is not made again for ten minutes while any update is left, and a rejected or withheld one is left for good.
  [A fix that was later undone](routine-release-waits-behind-a-checkpoint.md) made that common. A model that tested the store found the same.
- **Fix.** Only an update of which something has come, and that is not rejected, keeps the room.
- **Test.** `a_release_that_is_rejected_or_withheld_keeps_no_evicted_checkpoint_from_neighbours` in `driftcast-core/tests/core/jobs.rs`.
- **Cost.** On a disk that stays full, each new check of a rejected release can cost the checkpoint one more write.
- **Left.** A release that has stopped half way still keeps the room for those ten minutes.
