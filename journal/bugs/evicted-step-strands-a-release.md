# A holder that had evicted a step could never pass its release on

- **Found by** the explorer, at seed 41000797.
- **How it showed.** A sensor's disk was full for 20 s while a revocation of 165 bytes came. Half a minute later it had another class's revocation active, and gave a neighbour none of it.
- **Cause.** Urgent work evicts any cache. A checkpoint is then made again from the bundle, but a step is a signed patch, which only a neighbour can give back.
- **Fix.** The steps of active releases are read into memory before they are removed, up to 500 kB in all, and are stored again when there is room.
- **Not chosen.** Never evicting them would put a neighbour's revocation before the device's own.
- **What remains.** Longer steps, and a restart before there is room.
- **Test.** `an_active_release_whose_step_made_way_in_vain_...` in `driftcast-core/tests/core/jobs.rs`.
