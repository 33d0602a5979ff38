# On a full disk, a routine release waits behind a checkpoint and keeps writing (open)

Scripts: `routine_release_waits_behind_own_checkpoint` and `refused_journal_is_written_for_ever`.

- **Found by** a model that fixed the payloads, as a limit of [two](evicted-checkpoint-refills-full-disk.md) [fixes](full-disk-rewrites-checkpoint-for-ever.md).
- **How it shows.** With 0.5 MB free, a change of 4 bytes to a bundle of 1 MB is never activated, beside 4 MB of checkpoints. A bundle that
  cannot fit at all has the daemon write 9.5 MB in 20 s.
- **Cause.** Routine work evicts nothing of the device's own classes, and the only way to learn whether an update fits is to write it.
- **Tried, and undone.** In e5755c5 a routine release evicted checkpoints if that was enough, and was written again only when the disk reported more room.
  A model that tested the store showed that a routine patch could then take a revocation's checkpoint for good, or one that the device cannot make
  again. It showed `current`, and gave its neighbours nothing. That is the worse bug (`routine_release_evicts_revocation`, `routine_release_evicts_checkpoint_that_cannot_be_made`).
  Journals were still written every 2 s.
- **Tried again, and undone.** In e7ee28d only the checkpoint that the release replaces went. A model that tested it showed that another class
  can share that checkpoint (`routine_release_evicts_checkpoint_of_another_class`), or take its room first (`other_class_takes_the_replaced_checkpoints_room`).
  Either left a device with nothing to give.
- **The writing, tried and undone.** In fa97bb4 a refused file was written again only when the disk reported more room. That refused a release of
  the active bytes, which needs none, and evicted a checkpoint for it (`repeat_of_active_bytes_is_refused`). It also lost the earlier guard where a
  disk keeps blocks for root (`root_daemon_rewrites_checkpoint_on_ext4`).
- **Left to try.** That wait for journals alone, beside the guard that payloads have.
