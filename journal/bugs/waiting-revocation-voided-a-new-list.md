# A revocation of keys voided the log of a list that was made while it waited

Script: `waiting_revocation_voids_a_new_lists_log`.

- **Found by** a model that read how [changes outlive a revocation](change-beside-a-revocation-of-keys-was-lost.md).
- **How it showed.** A runner made a list and added ids while a root waited for signatures. After `issuer accept`, an acknowledged routine addition was gone for good. `list resume` brought back only the ids that had been signed.
- **Cause.** The revoking machine copied the logs of the lists that it had last seen. Without a daemon, that was days before.
- **Fix.** It asks the bucket for the lists, both before its commit and after it.
- **Cost.** Two more readings of the catalog for each revocation.
- **A second reading** found that those hold up no revocation. It took 1.8 s with a bucket that refused listings, and 0.1 s with `--without-bucket` beside one that hung.
