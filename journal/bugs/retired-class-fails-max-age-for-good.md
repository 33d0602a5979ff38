# The alarm for a retired class in OPA did not say what ends it

Script: `retired_class_fails_max_age_for_good`.

- **Found by** a model that tested the fixes to devices.
- **How it showed.** OPA was restarted without a class, which was then retired. `--max-age` failed for good, and advised only another restart.
- **Cause.** Such an OPA looks like one that enforces the bundle and cannot reach the API, so the alarm must last. Its text left out the remedy.
- **Fix.** It names the record to remove.
- **Test.** The script.
- **Cost.** The operator must still remove it.
