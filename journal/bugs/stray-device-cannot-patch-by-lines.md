# A stray device of 0.2.0 did not say why it lacked a sorted file

Script: `stray_earlier_device_misses_a_revocation_of_sorted_ids`.

- **Found by** a model that tested the setting for the fleet's oldest program.
- **How it showed.** In a fleet whose root named 0.3, a truck of 0.2.0 never took a revocation in a sorted text file. It blamed the payloads, and did not show `needs_upgrade`.
- **Cause.** Such files are patched by their lines, and only a step's first byte said so. 0.2.0 accepted the statement, and failed on the step.
- **Fix.** A release whose log has such a step has a critical field, which costs two bytes. Lowering the setting would not have helped either, since the old steps stayed in the log. The log now restarts then.
- **Not chosen.** Dropping the form would cost a sixth of a stream's bytes, and bring back a study for each step.
