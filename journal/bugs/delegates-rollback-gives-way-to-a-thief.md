# A delegate's rollback gives way to a thief

Script: `delegates_rollback_gives_way_to_a_thief`. c853730 does not have this bug.

- **Found by** a model that tested the change by which [old bundles give way](../old-bundles-give-way.md).
- **How it showed.** After the issuer's key was revoked, a delegate's `rollback VERSION --urgent` succeeded, but a truck kept the thief's bundle and showed `disputed`.
- **Cause.** The delegate's last release was still in force, so its rollback gave way to unheard revocations, and the thief's release looked like one. A root did not say whether it revokes.
- **Fix.** It says so in an optional field, if it lists a delegate. The rollback's urgent version is then the lowest of that root's epoch.
- **Options that lost.** Doing that after every root would undo an unheard revocation after a plain rotation. A heartbeat could carry the news, but it may come
  after the root, and would let an online key declare a revocation.
- **Test.** The script, and `tests/issuer/rollbacks.rs`.
- **Cost.** Two bytes in such a root. A key holder needs c853730 or later to sign it.
- **What is left.** If another delegate's key was spared, or this delegate was restored or is cut off, an unheard urgent release may be a true one. One number cannot
  be above the thief's and below that, so the rollback still gives way, and the truck shows `disputed`. So it does if an earlier program proposed the root.
  `two_delegates_keep_a_thiefs_bundle` shows the first case. The fix also [takes the issuer's own revocation for a thief's](delegates-rollback-takes-the-issuer-for-a-thief.md).
