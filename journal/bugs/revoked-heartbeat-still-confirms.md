# A revoked heartbeat key still confirmed the thief's bundle

Script: `revoked_heartbeat_still_confirms`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** After a device had the new root, `device status --max-age` passed on the word of the stolen heartbeat key, also after a restart.
- **Cause.** A new root dropped the heartbeat, but not each class's confirmation, which the notes also keep.
- **Fix.** A root clears them. The notes give back only those of the newest epoch's releases, which also mends notes that are already saved.
- **Test.** `a_new_root_voids_...` in `driftcast-core/tests/core/history.rs`.
- **Cost.** After a routine rotation, a bundle counts as confirmed at its issue until the next heartbeat.
