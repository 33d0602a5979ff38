# A daemon's start hid a conflict with a delegate

Script: `daemons_restart_hides_conflict_with_delegate`.

- **Found by** a model that tested the issuer's history.
- **How it showed.** A delegate replaced the issuer's revocation unheard, and `issuer status` passed.
- **Cause.** The spare noted the stray. The first heartbeat raised the bucket's generation, and a merge dropped the strays of the older replica.
- **Fix.** A merge keeps every stray that has not been answered. See [the account](../evidence-only-grows.md).
- **Test.** The script, and `replica/merge_tests.rs`.
- **Cost.** An alarm lasts until an operator answers it. See [the account](../evidence-only-grows.md).
