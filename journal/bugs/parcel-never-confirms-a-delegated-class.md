# A parcel never confirms a delegated class

Script: `parcel_never_confirms_a_delegated_class`. This bug is open.

- **Found by** a model that tested parcels.
- **How it showed.** A van failed `--max-age` for a delegated class straight after a parcel from a gateway that passed. The parcels of the issuer and of the
  delegate did not confirm it either.
- **Cause.** `Export::of` adds only the issuer's heartbeat, and a delegate's export signs one only for a schedule that is due.
- **Partly fixed.** A delegate's parcel always has its own heartbeat. That costs about 135 bytes, and its export now uses its key, and warns if it cannot.
- **What failed.** Putting the delegates' heartbeats in a device's parcel, and so in the issuer's, passed the script. Three tests of the history explorer then failed, at least one with an age that is too low, so it was undone.
- **To try next.** The explorer's oracle notes only the issuer's heartbeats as confirmations, so it may be the one that is wrong. Teach it the delegates' in `site.rs`, and put the change back if it then passes.
- **Limits.** Nobody saves a delegate's heartbeat. So a stopped van needs the issuer's parcel before the delegate's.
