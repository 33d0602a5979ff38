# A rollback undoes an unheard rollback

Script: `rollback_undoes_an_unheard_rollback`. This bug is open.

- **Found by** a model that tested the fix by which [rollbacks give way to older revocations](rollback-undoes-an-older-unheard-revocation.md). That fix made it more likely.
- **How it shows.** The issuer revokes by an urgent rollback. A delegate that has not heard of that rolls back too. A truck takes the delegate's old bundle and shows `current`.
  `issuer status` reports a conflict once it hears that.
- **Cause.** Both make up the same urgent version, the last known one plus 1, and so the later wins. Before that fix, the signer who knew of the later decision won.
- **Why it is open.** A version that grows with the last known decision brings the older bug back. No fix has been tried.
- **To try next.** A rollback that gives way is always above the urgent versions that it knew. So a device that has another decision with the same one could refuse it.
  That changes the order of releases, on which devices, earlier programs and the issuer must agree.
