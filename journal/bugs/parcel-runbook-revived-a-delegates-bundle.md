# The runbook for parcels revived a delegate's revoked bundle

Script: `parcel_runbook_revives_delegates_revoked_bundle`.

- **Found by** a model that tested devices.
- **How it showed.** A restored truck was adopted and given the issuer's parcel. Every command passed in silence, and a bundle that the delegate had revoked was active.
- **Cause.** The runbook took the issuer's parcel for complete. `export` spoke only of the delegated classes that it had heard.
- **Fix.** The runbook takes each delegate's parcel too, and `export` names each delegated class of the root that it knows nothing of.
- **Test.** The script.
- **Cost.** A warning until the issuer first hears the class.
- **Limits.** Neither the issuer nor the truck has any trace of the revocation. An operator who adopts without the delegate's parcel still gets the old bundle, and is not warned if the issuer has an earlier release of the class.
