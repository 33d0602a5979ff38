# A stray device of 0.2.0 did not say why it lacked a sorted file

Script: `stray_earlier_device_misses_a_revocation_of_sorted_ids`.

- **Found by** a model that tested the setting for the fleet's oldest program.
- **How it showed.** In a fleet whose root named 0.3, a truck of 0.2.0 never took a revocation in a sorted text file. It blamed the payloads, and did not show `needs_upgrade`.
- **Cause.** Such files are patched by their lines, and only a step's first byte said so. 0.2.0 accepted the statement, and failed on the step.
- **Fix.** A release whose log has such a step has a critical field, which costs two bytes. Lowering the setting would not have helped either, since the old steps stayed in the log. The log now restarts then.
- **Not chosen.** Dropping the form would cost a sixth of a stream's bytes, and bring back a study for each step.

So such a device loses those classes, although it was to keep all but lists. I measured what keeping them would cost every other fleet, with only this form turned off. The figures are the trucks' C99 in seconds.

| Case | With the form | Without | Target |
|---|---|---|---|
| `sat-5min`, three seeds | 4.8, 5.1, 4.9 | 5.3, 6.0, 5.1 | 5 |
| `sat-1min`, one seed | 20.5 | 23.0 | 18 |
| `pass-1min`, one seed | 1.15 | 1.33 | 1.5 |
| `sat-late`, three seeds | 15.8, 13.4, 14.8 | 14.8, 13.5, 15.3 | 18 |

A stream of revocations would be 11 to 16% slower in every fleet, for the sake of devices that its operator has declared not to exist. One release cannot serve both, since it has one log and 0.2.0 must apply each step after the checkpoint.
The form stays. The device keeps its last version and says why, and one command lowers the setting without ending any list.
