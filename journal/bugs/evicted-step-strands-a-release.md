# A holder that had evicted a step could never pass its release on

- **Found by** the explorer, at seed 41000797.
- **How it showed.** A sensor's disk was full for 20 s while a revocation of 165 bytes came. Half a minute later it had another class's revocation active, and gave a neighbour none of it.
- **Cause.** Urgent work evicts any cache. A checkpoint is then made again from the bundle, but a step is a signed patch, which only a neighbour can give back.
- **Fix.** The steps of active releases are read into memory before they are removed, up to 500 kB in all, and are stored again when there is room.
- **Not chosen.** Never evicting them would put a neighbour's revocation before the device's own.
- **What remains.** Longer steps, and a restart before there is room.
- **Test.** `an_active_release_whose_step_made_way_in_vain_...` in `driftcast-core/tests/core/jobs.rs`.

## The step did not come back if its release had a successor

- **Found by** the explorer's two-device check, at seed 639 of 0.2.0.
- **How it showed.** A sensor with a full disk heard of a routine release, and evicted its active release's step to save that statement. Later it met a neighbour that lacked two revocations,
  both of which it had active. On a clean link of 3 Mbit/s the neighbour got nothing in 30 s, and would have waited for another holder.
- **Cause.** The step was read into memory, and offered to the plan once. The plan took an offer only for a class's newest release, so the bytes were dropped.
- **Fix.** The plan admits whatever of the active release is in hand, and not only what other payloads give.
- **Two wrong guesses.** The check's message names its deadline of 1.2 s, so this was first taken for a small delay. Then the seed began to pass, because other changes moved the random losses.
  Its shrunk story still stalled under 3 of 60 seeds, which were 17, 31 and 38. With the fix it stalls under none.
- **Test.** `an_evicted_step_comes_back_although_its_release_has_a_successor`, in the same file.
