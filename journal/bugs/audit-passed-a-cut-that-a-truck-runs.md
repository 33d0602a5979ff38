# The audit passed a log without the release that a truck runs

Script: `audit_passes_a_cut_that_the_truck_runs`.

- **Found by** a model that tested the audit.
- **How it showed.** After `revoke`, a bad bundle's line was cut from the log. The audit passed, given the parcel of a truck that ran that bundle.
- **Cause.** A parcel had the active release only if it was below the newest. After new keys, a class can have no newest release.
- **Fix.** The parcel has the active release's statement then too. It also has the new root, so a device that imports it refuses that release.
- **Test.** The script.
- **Cost.** One more statement in a parcel for each such class.
