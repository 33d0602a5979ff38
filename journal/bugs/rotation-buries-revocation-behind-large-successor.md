# A rotation buried a revocation behind a large successor

Script: `rotation_buries_revocation_behind_large_successor`, and `two_rotations_bury_revocation_on_every_outlet`.

- **Found by** a model that tested mirrors.
- **How it showed.** After a rotation, a truck on 4 kbit/s needed 17 minutes for a revocation of 100 bytes that 400 kB had followed.
- **Cause.** Only the newest release was signed again, so no shortcut was valid.
- **Fix.** The rotation [signs the revocation again too](../shortcuts-across-rotations.md), which has the cost.
- **What failed.** A root that [names the releases which stay valid](../honoured-releases.md) mended it, but was unsafe.
- **Test.** The scripts, and `shortcut_signed_again_takes_a_truck_back` for its safety.
