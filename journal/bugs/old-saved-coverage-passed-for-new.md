# An old copy of the counts passed for a new one

Script: `old_saved_coverage_passes_for_new`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** A day after `/coverage` was saved, the report called its revocation 1 s old.
- **Cause.** The report took each age from its source, whenever that had counted.
- **Fix.** The counts have their time. A copy without one is dated by the latest sum of a release's date and age. The report adds the copy's age to its releases', ends their curves where the freshest source counted, and says how old the figures are.
- **Test.** The script, and `a_saved_copy_gives_true_ages_and_does_not_shorten_the_time_of_a_live_source`. That also covers two old copies beside a live gateway, whose median age cut the time to 99% down to seconds.
- **Cost.** A copy from a gateway with a slow clock looks older than it is. `bench/coverage.py` must date its simulated copies.
