# An unplugged key ended a waiting approver

Script: `unplugged_key_ends_a_waiting_approver`.

- **Found by** a model that tested the fixes to approvals.
- **How it showed.** With the key's stick put away, `approve` failed when the file came back, and the round had to start again.
- **Cause.** The fix for [a diary that forgot](diary-forgets-one-of-two-revocations.md) demanded a lock on the key's folder at every step, though the diary is optional.
- **Fix.** The diary is locked only to sign. Without that lock it is still checked, as it was at the start if the key is away, but not written, and `approve` warns. Waiting for the stick was weighed, but would hold up a revocation.
- **Test.** The script.
- **Cost.** The diary lacks a version that was signed while its medium was away.
