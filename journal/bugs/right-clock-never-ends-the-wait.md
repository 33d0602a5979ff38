# A right clock never ended the wait after a short reboot

- **Scripts:** `right_clock_never_believed_after_short_reboot`
- **Found by:** A model that tested the device.
- **How it showed:** A device without its floor or a hardware clock waited through heartbeats that agreed with its clock.
- **Cause:** Nothing was fresh while the clock might only have resumed.
- **Fix:** Heartbeats that keep pace and agree with such a clock are fresh, since they come after all that the device had. They
  may be replays, so ages stay unknown.
- **Test:** `heartbeats_that_agree_with_a_clock_that_may_have_resumed_end_the_wait_but_give_no_age` in
  `crates/driftcast-lab/tests/bad_disks/`.
- **What failed:** Nothing failed.
- **Cost:** A replay can bring back the version that was newest when the device went off.
