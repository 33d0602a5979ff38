# A runner of 3f2bd40 hides that a revocation was plain

Script: `earlier_runner_hides_that_a_revoke_was_plain`. This bug is open.

- **Found by** a model that tested waiting revocations of keys.
- **How it shows.** A truck keeps a thief's urgent bundle, and the status of the machine that asked to overrule it has no warning until the revoking machine publishes.
- **Likely cause.** 3f2bd40 drops `plain_revocations` when it rewrites the catalog, and `waiting::is_unmet` takes an unlisted revocation to overrule.
