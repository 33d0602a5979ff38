# On a full disk, a routine release waited behind a checkpoint (fixed in part)

Script: `routine_release_waits_behind_own_checkpoint`.

- **Found by** a model that fixed the payloads, as a limit of [two](evicted-checkpoint-refills-full-disk.md) [fixes](full-disk-rewrites-checkpoint-for-ever.md).
- **How it shows.** With 0.5 MB free, a change of 4 bytes to a bundle of 1 MB is never activated, beside 4 MB of checkpoints.
- **Cause.** Routine work evicts nothing of the device's own classes.
- **Tried, and undone.** In e5755c5 a routine release evicted checkpoints if that was enough, and was written again only when the disk reported more room.
  A model that tested the store showed that a routine patch could then take a revocation's checkpoint for good, or one that the device cannot make
  again. It showed `current`, and gave its neighbours nothing. That is the worse bug (`routine_release_evicts_revocation`, `routine_release_evicts_checkpoint_that_cannot_be_made`).
- **Tried again, and undone.** In e7ee28d only the checkpoint that the release replaces went. A model that tested it showed that another class
  can share that checkpoint (`routine_release_evicts_checkpoint_of_another_class`), or take its room first (`other_class_takes_the_replaced_checkpoints_room`).
  Either left a device with nothing to give.
- **Fix.** That rule again, with both holes closed. A checkpoint that any other class names stays. From the eviction until the release is active, no other routine file is begun,
  for a minute at most. That is one more reason for which `job/vain.rs` leaves a try out, so no job needed a new state.
- **Test.** The script, and `a_routine_release_gets_the_room_of_the_checkpoint_...` in `driftcast-core/tests/core/jobs.rs`.
- **Still open.** The release must have arrived whole, and be sure to become active. So a patch still waits, since its device needs the checkpoint for newcomers. So does a class
  with a check, or with a revocation, which another program could leave without any checkpoint by taking the room.
- **Not built: holding the cap's room in a file.** A full disk would then be a full cap, which the plan handles. But it takes 256 MB from the other
  programs of every device to help the few whose disk another program fills, and it does nothing on a disk that copies on write or compresses.
  A revocation is not affected, since urgent work may evict the checkpoint.
