# A delegate's rollback takes the issuer's revocation for a thief's

Script: `delegates_rollback_takes_the_issuer_for_a_thief`. No release had the bug.

- **Found by** a model that tested the fix by which [a delegate's rollback beats a thief](delegates-rollback-gives-way-to-a-thief.md). That fix caused it.
- **How it showed.** The issuer revokes a driver in a delegated class, and then runs `issuer revoke`. The only delegate hears just the new root, and rolls back urgently.
  A truck gives up the revocation and shows `current`. `issuer status` reports a conflict once it hears the rollback.
- **Cause.** The rollback's urgent version is above all that the revoked key signed, and `issuer revoke` signs no release of a delegated class again.
- **Fix.** The fix that caused it was undone, since trucks show that bug and hid this one.
- **Test.** The script.
- **Cost.** The older bug is open again.
