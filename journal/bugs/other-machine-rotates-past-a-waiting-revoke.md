# Another machine rotated past a waiting revocation

Script: `other_machine_rotates_past_a_waiting_revoke`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** The rotation signed the thief's bundle with the new key, and no status asked for the revocation.
- **Cause.** Only the proposing machine knew of it, and only until its epoch was taken.
- **Fix.** The shared state keeps the epoch, and refuses rotations until a revocation follows. A thief can write there, so it never stops a revocation. Status fails if another root took the epoch and did less.
- **Test.** The script, and `other_machines_revoke_spares_a_removed_key`.
- **What failed.** The first attempt wrote the epoch while it held the directory's lock, and waited 80 s for itself.
- **Cost.** One more write to the bucket. With a bucket, the root after a proposed revocation must be a revocation. An earlier program can still rotate, which status then reports.
