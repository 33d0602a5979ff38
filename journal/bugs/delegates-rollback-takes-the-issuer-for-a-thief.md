# A delegate's rollback takes the issuer's revocation for a thief's

Script: `delegates_rollback_takes_the_issuer_for_a_thief`. This bug is open.

- **Found by** a model that tested the fix by which [a delegate's rollback beats a thief](delegates-rollback-gives-way-to-a-thief.md). That fix caused it.
- **How it shows.** The issuer revokes a driver in a delegated class, and then runs `issuer revoke`. The only delegate hears just the new root, and rolls back urgently.
  A truck gives up the revocation and shows `current`. `issuer status` reports a conflict once it hears the rollback.
- **Cause.** The rollback's urgent version is above all that the revoked key signed, and `issuer revoke` signs no release of a delegated class again.
- **Why it is open.** The delegate sees the same as after a theft. No fix has been tried.
- **To try next.** The issuer knows more. Its root could leave out the field that says it revokes, while a delegated class has a revocation that was made on its machine
  and that no delegate's release includes. A thief's bundle would then stay in that case, but trucks would show `disputed`.
