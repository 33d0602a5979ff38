# A delegate's rollback gives way to a thief

Scripts: `delegates_rollback_gives_way_to_a_thief` and `two_delegates_keep_a_thiefs_bundle`. c853730 does not have this bug.

- **Found by** a model that tested the change by which [old bundles give way](../old-bundles-give-way.md).
- **How it showed.** After the issuer's key was revoked, a delegate's `rollback VERSION --urgent` succeeded, but a truck kept the thief's bundle and showed `disputed`.
- **Cause.** The delegate's last release was still in force, so its rollback gave way to unheard revocations, and the thief's release looked like one. A root does not say whether it revokes.
- **What failed.** The root said so in an optional field, and a sole delegate's rollback then took the lowest urgent version of that root's epoch. That passed the script.
  It also [undid the issuer's own unheard revocation](delegates-rollback-takes-the-issuer-for-a-thief.md) while trucks showed `current`, and key holders of 3f2bd40 could not sign such a root. It was undone.
- **Options that lost.** Doing that after every root would undo an unheard revocation after a plain rotation. A heartbeat could carry the news, but it may come
  after the root, and would let an online key declare a revocation.
- **Fix.** The delegate sees the same after a theft as after a true revocation that it has missed, so the program no longer guesses. [An urgent version is a real release's own](../real-urgent-versions.md):
  the rollback is refused, and with `--unheard` it replaces the thief's bundle.
