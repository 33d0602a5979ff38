# A new delegate's jobs undid a revocation in silence

Scripts: `handover_jobs_undo_issuers_revocation` and `rebuilt_delegates_jobs_undo_revocation`.

- **Found by** a model that tested the fixes to the issuer.
- **How it showed.** A delegate that had not heard of its class ran two routine jobs, and a parcel carried the result. The gateway lost a
  revocation, and `issuer status` passed everywhere. With one job the issuer reported a conflict.
- **Cause.** The first release is urgent as a precaution, but had no blind spot, since `join` gives a delegate a floor. So the second hid
  what the first had left out.
- **Fix.** A signer's first release of a delegated class has a blind spot, as the first after a restore has.
- **Wrong at first.** Only an unknown class got one. A delegate that had heard an earlier release still hid the revocation, with an urgent
  release and a routine one.
- **Test.** `a_new_delegates_jobs_do_not_hide_...` in the issuer's `tests/forgotten.rs`, and the scripts.
- **Cost.** About ten bytes in each release of such a class, until the next rotation.
- **Limit.** The gateway still took the delegate's bundle, until the [precaution was removed](../what-a-rebuilt-issuer-may-publish.md). The model check has no takeover.
