# A boot made a misdated release look young

- **Scripts:** `reboot_makes_misdated_release_look_young`
- **Found by:** A model that tested the device.
- **How it showed:** A release that had come three days early had an age of ten minutes after three days off.
- **Cause:** The time of hearing moved forward with the clock when that was set.
- **Fix:** At a boot that nothing timed, a statement that came before its date is marked so for good.
- **Test:** `a_misdated_release_has_no_age_after_boots_that_nothing_timed_and_a_rightly_dated_one_has` in
  `crates/driftcast-lab/tests/bad_disks/`.
- **What failed:** Nothing failed.
- **Cost:** A release that was heard while the time was unknown and no heartbeat had come keeps an unknown age if the device boots
  again before its clock is set. Heartbeats still confirm it.
