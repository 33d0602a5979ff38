# A publication from a full disk vanished when the bucket was restored

Scripts: `full_disk_publication_vanishes_with_bucket`, `slow_floor_starves_revocation`.

- **Found by** a model that checked a record under load, once. The script shows it in every run, on c62db97 too.
- **How it showed.** With a bucket and a full disk, a revocation exited with 0. After a restore of the bucket no log had it, and `issuer status` passed.
- **Cause.** With a shared store, a transaction ignored a floor that it could not write. The floor is what shows and mends a restore.
- **Fix.** A publication first tries the floor's room, and is refused without it, as the manual says. If the floor fills between that and its write,
  the command fails with "may have been saved all the same". Heartbeats, and what a daemon hears or signs again, still need only the bucket.
- **What failed.** Refusing on any error of the floor. `upgraded_runner_without_floor_stops_heartbeats` showed that a runner may be unable to keep one.
- **What the fix caused.** A model that tested other fixes found, with the second script, that a revocation from a slow disk lost every swap to a busy
  runner. The room was tried between the read and the swap on each retry. It is now tried before the first swap only.
- **Rejected.** Holding the room during the swap, as a directory does. That would hold the machine's lock while the bucket is asked.
- **Test.** `what_is_acknowledged_through_a_bucket_...` in the issuer's `tests/full_disk.rs`, and the script.
- **Cost.** Two more synced writes before a publication through a bucket. A machine with a full floor can no longer publish, so another must.
