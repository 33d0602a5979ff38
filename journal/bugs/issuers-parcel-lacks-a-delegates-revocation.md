# The issuer's parcel lacked a delegate's revocation

Script: `issuers_parcel_lacks_a_delegates_revocation`.

- **Found by** a model that tested parcels.
- **How it showed.** A delegate's revocation was followed by a routine release that a van's check rejects. After the issuer's parcel, the van still had the
  revoked bundle. The import failed for the rejection, and the export gave no warning. The delegate's parcel brought the revocation.
- **Cause.** `add_delegated` copies one release of each class from the relay's export, and leaves the shortcut.
- **Fix.** It also copies the relay's earlier releases with the same urgent version, and their payloads.
- **Test.** The script.
- **Cost.** The parcel grows by that revocation.
- **Limits.** The issuer's relay must have had the revocation. It fetches none that it skipped.
