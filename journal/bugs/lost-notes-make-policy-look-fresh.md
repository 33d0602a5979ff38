# Damaged notes made old policy look fresh

- **Scripts:** `damaged_notes_make_old_policy_look_fresh`
- **Found by:** A model that tested the device.
- **How it showed:** With no hardware clock, three days showed as five seconds.
- **Cause:** Notes that did not parse counted as a first start, at which the wall clock is believed.
- **Fix:** A spare of the clock is kept beside the floor. A device that has run, has neither record and has no hardware clock does
  not know the time.
- **Test:** `no_lost_or_damaged_file_makes_an_age_too_low_after_a_boot_or_unknown_without_one` in
  `crates/driftcast-lab/tests/bad_disks/`.
- **What failed:** Nothing failed.
- **Cost:** A new file, `clock`, in the floor's directory. It is written once in each boot, and when the clock moves.
