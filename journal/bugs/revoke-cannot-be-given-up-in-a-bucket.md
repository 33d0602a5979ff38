# A waiting revocation cannot be given up in a bucket

Script: `revoke_cannot_be_given_up_in_a_bucket`. This bug is open.

- **Found by** a model that tested waiting revocations of keys.
- **How it shows.** After the step that the runbook gives, `rotate` asks to have a revocation signed that no longer exists.
- **Likely cause.** Only a later revocation ends an entry of `proposed_revocations`. That may be meant, but the runbook and the changelog do not say so.
