# A dropped class's hook stopped a truck that had lost its data

Script: `dropped_classes_hook_stops_a_wiped_truck`.

- **Found by** a model that tested a device's clients.
- **How it showed.** The daemon exited with 1, so it neither fetched nor relayed.
- **Cause.** Such a hook was allowed only while files in `DATA` named it.
- **Fix.** A start only warns, unless the floor shows that the device is new. `device check` and a reload still refuse it.
- **Test.** The script.
- **Cost.** A misspelt hook on a wiped truck gets only a warning at the start.
