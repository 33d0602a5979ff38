# A release that could not finish kept the room from one that could

Scripts: `stuck_release_keeps_other_class_out`, `device_waits_for_patch_its_neighbour_lacks`.

- **Found by** models that tested the device's store and large bundles.
- **How it showed.** Under a tight cap, a rejected or withheld release left another class's revocation `no-room`, and a truck
  waited for a patch beside a holder of the checkpoint. A reading of the code showed that a nearly whole, withheld newest release
  could delay an urgent one for a day.
- **Cause.** Room went by bytes left. Only the two releases of one class took turns, on timers, and a turn's end evicted its
  progress.
- **Fix.** Every way to every release is a bid (`plan/bids.rs`). When they do not all fit, those in hand or flowing go first.
  A refused bid is still asked for, and wins with its first symbol. The loser's symbols stay in room that the winner has yet to
  fill. The turns are gone.
- **Test.** In `crates/driftcast-core/tests/core/superseding/room.rs`:
  `a_release_that_is_rejected_withheld_or_stalled_keeps_no_other_class_out`, and the three after it.
- **Cost.** A cramped device loses a stalled transfer once a rival has got far enough to need its room; the newest release used to
  be safe for up to a day.
