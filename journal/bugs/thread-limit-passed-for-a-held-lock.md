# A limit on threads passed for a held lock

Script: `thread_limit_passes_for_a_held_lock`.

- **Found by** a model that tested [the lease](../issuer-lease.md). No release had the bug.
- **How it showed.** With the user at its limit on threads, `publish` and `export` waited 40 s and then blamed another process.
- **Cause.** Starting the lease's thread failed with `EAGAIN`, which is also how a held lock answers.
- **Fix.** That failure is of another kind now, so the process takes a plain lock.
- **Test.** The script.
- **Limits.** `publish` still needs threads for its own work, and panics without them. The lease can take one of those: a limit of 3 used to be enough, and it now takes 4.
- **Cost.** Such a process has no lease, so others cannot pass it while it is paused.
