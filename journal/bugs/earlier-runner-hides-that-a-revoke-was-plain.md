# A runner of 3f2bd40 hides that a revocation was plain

Script: `earlier_runner_hides_that_a_revoke_was_plain`.

- **Found by** a model that tested waiting revocations of keys.
- **How it showed.** A truck keeps a thief's urgent bundle, and the status of the machine that asked to overrule it has no warning until the revoking machine publishes.
- **Cause.** 3f2bd40 drops `plain_revocations` when it rewrites the catalog, and an unlisted revocation was taken to overrule.
- **Fix.** That of [a plain revocation by 3f2bd40](earlier-plain-revoke-passes-for-an-overrule.md). A lost record now raises the alarm.
- **Test.** The script.
- **Cost.** The same.
