# The runbook for parcels revived a delegate's revoked bundle

Scripts: `parcel_runbook_revives_delegates_revoked_bundle` and `adopt_revives_a_delegates_revoked_bundle`.

- **Found by** a model that tested devices, and again by one that checked the list of known bugs.
- **How it showed.** A restored truck was adopted and given the issuer's parcel. Every command passed in silence, and a bundle that the delegate had revoked was active.
- **Cause.** `adopt` believed the restored floor, and the runbook relied on the next import to cover every class. The issuer's parcel cannot cover a delegated one.
- **What failed.** `issuer export` warned of a delegated class that it had never heard. It could not warn once it had heard any earlier release, and `--max-age` then passed too.
- **Fix.** [`adopt` takes the operator's word for parcels](../adopting.md), and each ends the wait only for its own signer's classes.
- **Test.** The scripts. The first used to accept the warning, and now accepts only a class that waits.
- **Cost.** A move to another disk needs `--never-restored`.
