# A plain revocation by 3f2bd40 passes for an overrule

Script: `earlier_plain_revoke_passes_for_an_overrule`.

- **Found by** a model that tested waiting revocations of keys.
- **How it showed.** A truck keeps a thief's urgent bundle, and the status of the machine that asked to overrule it has no warning.
- **Cause.** `waiting::is_unmet` took a revocation to overrule unless `plain_revocations` listed it, and 3f2bd40 does not write that field.
- **Fix.** The state also lists `overruling_revocations`, and only one of those does the work of a waiting overrule. `routine::revoked_before` still goes by the old list, since the overrules of c853730 are in neither.
- **Test.** The script, which also ends the alarm by revoking again.
- **Cost.** If an earlier release made the overrule, or dropped its record, the waiting machine's status fails needlessly. Revoking again there ends that, and so does deleting the two files.
