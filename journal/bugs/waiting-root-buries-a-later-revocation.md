# A waiting root buried a later revocation

Script: `waiting_root_buries_a_later_revocation`.

- **Found by** a model that worked on what holders offer.
- **How it showed.** A revocation and a broken successor were published while a root waited for its signature. The issuer's parcel then lacked the revocation.
- **Cause.** Only the newest release was signed again.
- **Fix.** The revocation is [signed again too](../shortcuts-across-rotations.md). It is chosen when the root is accepted, so the proposal says nothing of it.
- **Test.** The script.
- **Cost.** See that page.
