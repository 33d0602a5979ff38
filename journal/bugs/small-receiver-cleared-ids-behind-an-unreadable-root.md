# A small receiver called ids clear after a root that it could not read

Test: `a_gate_that_cannot_follow_the_newest_root_calls_no_id_clear`, in `driftcast-receiver`.

- **Found by** a model that tested the receiver.
- **How it showed.** A revocation of keys made a root of over 2,560 bytes. The gate showed that trouble in its status, and went on calling every later revoked id clear.
- **Cause.** A lookup asked only about missing urgent versions and disputes. Both come from statements of the new epoch, which the gate could no longer check. The trouble was also lost at a restart.
- **Fix.** Each class saves the highest version of a rightly signed root or release that it could not read. No id is clear while that is ahead of the device.
