# A delegate's rollback gives way to a thief

Script: `delegates_rollback_gives_way_to_a_thief`. This bug is open, and c853730 does not have it.

- **Found by** a model that tested the change by which [old bundles give way](../old-bundles-give-way.md).
- **How it shows.** After the issuer's key is revoked, a delegate's `rollback VERSION --urgent` succeeds, but a truck keeps the thief's bundle and shows `disputed`. Publishing the file with `--urgent`, as the runbook says, works.
- **Cause.** The delegate's last release is still in force, so `publish/urgency.rs` puts the urgent version just above it, which is below the thief's unheard one.
- **Why it is open.** A root does not tell a delegate whether it revokes. An urgent version from the new epoch would beat the thief, but after a plain rotation it would undo an unheard revocation of the issuer's in silence. That has not been tried.
