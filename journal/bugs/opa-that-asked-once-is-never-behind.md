# An OPA that had asked only once was never behind

- **Found by** a model that tested a device's clients.
- **How it showed.** It enforced a revoked bundle, and `--max-age` passed.
- **Cause.** The record had only the bundle that OPA last named, and not the one that it had been given since.
- **Fix.** The record has both, and OPA is behind if either differs from the active bundle.
- **Test.** `an_opa_that_has_asked_only_once_is_behind_after_a_revocation_or_a_retirement`.
- **Cost.** The record has one more field.
