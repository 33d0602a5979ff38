# A rollback hid that OPA was behind

Script: `rollback_hides_that_opa_is_behind`.

- **Found by** a model that tested a device's clients.
- **How it showed.** An OPA that polls every ten minutes enforced the bundle that was rolled back, and `--max-age` passed.
- **Cause.** The record had only the bundle that OPA last named, and not the one that it had been given since.
- **Fix.** The record has both, and OPA is behind if either differs from the active bundle.
- **Test.** The script.
- **Cost.** One more small write for each bundle that OPA fetches.
