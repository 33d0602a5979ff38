# On a full disk, a routine release waited behind a checkpoint and kept writing

- **Scripts:** None. The Rust tests show it.
- **Found by:** A model that fixed the payloads, as a limit of [two](evicted-checkpoint-refills-full-disk.md) [fixes](full-disk-rewrites-checkpoint-for-ever.md).
- **How it showed:** With 0.5 MB free, a change of 4 bytes to a bundle of 1 MB was never activated, beside 4 MB of checkpoints. A bundle that
  could not fit at all had the daemon write 9.5 MB in 20 s.
- **Cause:** Routine work evicted nothing of the device's own classes, and the only way to learn whether an update fitted was to write it.
- **Fix:** A refused job brings back how much room the disk reports. A routine release evicts checkpoints if that covers its payload and its
  bundle, and none otherwise. It is written again once the disk reports enough room, or more than at any refusal. Urgent releases and
  retirements are always tried, and so is a disk that reports no room at all, since root may have some.
- **What failed:** Evicting without knowing the room was dropped unbuilt: a release that can never fit would have cost every checkpoint.
- **Test:** `a_routine_release_takes_the_room_of_a_checkpoint_on_a_full_disk` and `a_routine_release_that_cannot_fit_evicts_nothing_...`.
- **Cost:** An evicted checkpoint is made or fetched again, and is not served meanwhile. A user's quota does not show in the free room, so under
  one a routine release still waits, and its tries still write.
