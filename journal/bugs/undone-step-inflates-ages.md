# A step back that a boot undid left ages too high

- **Scripts:** `step_back_then_reboot_inflates_ages_for_good`
- **Found by:** A model that tested the device.
- **How it showed:** Ages stayed six hours too high through live heartbeats.
- **Cause:** The boot's correction counted as time spent off, and only errors of over a day were ever undone.
- **Fix:** The daemon tells the node whether the hardware clock followed a step. If it did not, then after the boot two heartbeats
  that keep pace and agree with the wall clock set the kept time back.
- **Test:** `a_step_back_that_a_boot_undoes_leaves_ages_right_and_one_that_lasts_never_makes_them_too_low` in
  `crates/driftcast-lab/tests/bad_disks/`, and the script for the daemon's part.
- **What failed:** Two simpler designs were dropped unbuilt: taking the nearer reading gives too low an age when the step lasts,
  and heartbeats alone can be replayed.
- **Cost:** Ages stay too high until the second heartbeat. While such a step is in doubt the notes have one more byte, and an
  older program ignores them.
