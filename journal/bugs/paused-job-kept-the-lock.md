# A paused job kept the directory's lock

Script: `paused_job_keeps_the_directorys_lock`.

- **Found by** a model that tested the known issues.
- **How it showed.** While a routine `publish` was stopped, each revocation on that machine failed after 40 s.
- **Cause.** Only its holder can end a `flock`.
- **Fix.** The lock is [a lease](../issuer-lease.md), which a waiter takes after 5 s without a renewal.
- **Test.** The script, `woken_job_undoes_a_revocation`, and the unit tests in `tenure.rs` and the store's `disk/lease.rs`.
- **Cost.** A revocation waits 5 s for a paused holder. Each locking starts a thread and lists two folders.
- **Limits.** `init`, `join`, `move` and earlier programs keep a plain lock. So does a process that cannot make the lease's folder, as on a full disk, or start its thread.
