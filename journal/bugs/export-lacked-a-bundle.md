# An export left an active bundle out in silence

Script: `export_leaves_out_active_bundle_in_silence`.

- **Found by** a model that tested the clients.
- **How it showed.** With a damaged payload it exited with 0, and a new device got nothing.
- **Cause.** Nobody compared the parcel with what was active.
- **Fix.** The written file is read back. If it lacks an active bundle the command names the class, has a daemon check its files,
  and fails.
- **Test.** The script, and `an_export_that_lacks_...` in `driftcast/tests/places.rs`. In 120 exports after random updates none
  failed wrongly.
- **Cost.** It hashes the active bundles, and the parcel once more.
