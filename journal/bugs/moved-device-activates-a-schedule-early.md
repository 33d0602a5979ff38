# A moved device activated a schedule early

Script: `moved_device_activates_a_schedule_early`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** A device was adopted on a machine that had been up for a month, and activated next week's bundle.
- **Cause.** All of another boot's uptime counted as time that had passed since the last save.
- **Fix.** It counts only as far as the wall clock has advanced too.
- **Cost.** A truck whose clock goes back at a boot is also late by the time from the boot to the daemon's start.
