# A checkpoint that was made again took the room that a routine release needed

Script: `evicted_checkpoint_refills_full_disk`, which the Rust test replaces.

- **Found by** a model that tested the fixes to payloads.
- **How it showed.** On a full disk a revocation evicted another class's 3 MB checkpoint. A routine release of 4 bytes followed, and was not activated.
- **Cause.** The [fix that lets such a checkpoint come back early](evicted-checkpoint-not-served.md) gave it its room for good, and routine work evicts nothing of the device's own classes.
- **Fix.** For the rest of its ten minutes the checkpoint only borrows its room, and any of the device's own updates may take that. It then comes back once no update is pending.
- **Test.** `a_checkpoint_that_came_back_early_...` in `driftcast-core/tests/core/jobs.rs`.
- **Cost.** The checkpoint is made and written once more for each such release. After the ten minutes, a routine release waits for room as it always did.
