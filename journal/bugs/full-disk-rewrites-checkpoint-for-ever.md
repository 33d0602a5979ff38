# An idle device filled its disk again every two seconds

Script: `full_disk_rewrites_checkpoint_for_ever`, which the Rust test replaces.

- **Found by** a model that tested the fixes to payloads.
- **How it showed.** An evicted checkpoint no longer fitted. With 0.8 MB free, the device wrote 8 MB in 20 s, which wears flash.
- **Cause.** Writing a payload was the only way to learn whether it fitted. The [fix that lets a checkpoint come back early](evicted-checkpoint-not-served.md) made those tries start at once.
- **Fix.** Once the disk has refused a payload that no update waits for, each further try first asks how much room is free, and writes nothing if that is too little.
- **Not chosen.** A back-off, which would leave the checkpoint unserved for long after room has come back.
- **Test.** `a_checkpoint_that_no_longer_fits_...` in `driftcast-core/tests/core/jobs.rs`.
- **Limits.** What an update waits for is still tried by writing, since a disk may take more than it reports. A user's quota does not show in the free room, so under one the tries still write.
