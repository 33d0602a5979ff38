# A list's failed change keeps the alarm on

Script: `failed_change_keeps_the_alarm_on`. The bug is open.

- **Found by** the record of lists, when a full disk was the last fault.
- **How it shows.** `issuer status` says that the daemon cannot record changes, although the disk has room again.
- **Cause.** Only the next change that the daemon records ends that alarm. A service that sends its change again, as a 503 asks, does that.
- **Not built.** The daemon's regular tending of the log could end the alarm. But that often writes nothing, so it would also end it while the disk is still full.
