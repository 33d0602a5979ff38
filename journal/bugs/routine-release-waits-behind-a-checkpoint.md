# On a full disk, a routine release waited behind the checkpoint that it replaces

Script: `routine_release_waits_behind_own_checkpoint`.

- **Found by** a model that fixed the payloads, as a limit of [two](evicted-checkpoint-refills-full-disk.md) [fixes](full-disk-rewrites-checkpoint-for-ever.md).
- **How it showed.** With 100 KB free, a bundle of 300 KB never replaced one of 1 MB, whose checkpoint it would have made useless.
- **Cause.** Routine work evicted nothing of the device's own classes.
- **Tried, and undone.** In e5755c5 a routine release evicted any checkpoints if that was enough.
  A model that tested the store showed that a routine patch could then take a revocation's checkpoint for good, or one that the device cannot make
  again. It showed `current`, and gave its neighbours nothing. That is the worse bug (`routine_release_evicts_revocation`, `routine_release_evicts_checkpoint_that_cannot_be_made`).
- **Fix.** Only the checkpoint that the release replaces goes (`state/replaced.rs`), and only when the release is in hand with its own checkpoint, and the disk
  reports enough room with it. So nothing has to be made again.
- **Left as it is, on purpose.** The release waits if a check could reject it, or if the old bundle includes a revocation, since
  another program can take the freed room first. It waits behind any checkpoint that is still of use afterwards, and if it is too large to arrive without its journal.
- **Test.** `a_routine_release_gets_the_room_of_the_checkpoint_that_it_replaces_...` in `driftcast-core/tests/core/jobs.rs`.
- **Cost.** After a crash or a loss of the room in those two seconds, the device serves no newcomer that class until it has the release, or ten minutes have passed and there is room.
