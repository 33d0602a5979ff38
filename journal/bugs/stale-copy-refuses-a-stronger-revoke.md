# A stale copy refuses a stronger revocation

Script: `stale_copy_refuses_a_stronger_revoke`. This bug is open.

- **Found by** a model that tested waiting revocations of keys.
- **How it shows.** `accept` says that the signed root would cancel a revocation. The root key's note then refuses to sign the one that it names.
- **Likely cause.** `waiting::check_signed` takes `waiting-revocation` for the last that was asked, but `save` writes it second, and earlier releases leave it as it is.
