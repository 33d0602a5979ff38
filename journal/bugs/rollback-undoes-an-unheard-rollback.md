# A rollback undoes an unheard rollback

Scripts: `rollback_undoes_an_unheard_rollback`, `cut_off_rollback_undoes_cut_off_rollback` and `routine_job_undoes_an_urgent_rollback`.

- **Found by** a model that tested the fix by which [rollbacks give way to older revocations](rollback-undoes-an-older-unheard-revocation.md). That fix made it more likely.
- **How it showed.** The issuer revokes by an urgent rollback. A delegate that has not heard of that rolls back too. A truck takes the delegate's old bundle and shows `current`.
  `issuer status` reports a conflict once it hears that.
- **Cause.** Both make up the same urgent version, the last known one plus 1, and so the later wins. Before that fix, the signer who knew of the later decision won.
- **Two more forms.** Two machines without the bucket do the same, with no delegate. And each later routine release inherits the made-up version, so a delegate's
  routine job undid the issuer's urgent rollback, and the truck showed no fault. c853730 passes that script.
- **Fix.** [An urgent version is a real release's own](../real-urgent-versions.md). The second rollback is refused, and the routine one that the refusal offers leaves the truck its revocation.
- **Not chosen.** A device could refuse a second decision with the same urgent version. That changes the order of releases, on which devices, 0.2.0 and the issuer must agree.
