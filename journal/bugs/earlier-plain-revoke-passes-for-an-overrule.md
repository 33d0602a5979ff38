# A plain revocation by 3f2bd40 passes for an overrule

Script: `earlier_plain_revoke_passes_for_an_overrule`. This bug is open.

- **Found by** a model that tested waiting revocations of keys.
- **How it shows.** A truck keeps a thief's urgent bundle, and the status of the machine that asked to overrule it has no warning.
- **Likely cause.** `waiting::is_unmet` takes a revocation to overrule unless `plain_revocations` lists it, and 3f2bd40 does not write that field.
