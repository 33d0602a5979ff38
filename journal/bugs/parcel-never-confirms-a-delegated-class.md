# A parcel never confirmed a delegated class

Script: `parcel_never_confirms_a_delegated_class`.

- **Found by** a model that tested parcels.
- **How it showed.** A van failed `--max-age` for a delegated class straight after a parcel from a gateway that passed. The parcels of the issuer and of the
  delegate did not confirm it either.
- **Cause.** `Export::of` adds only the issuer's heartbeat, and a delegate's export signs one only for a schedule that is due.
- **Fix.** A device's parcel and the issuer's have the delegates' heartbeats that the daemon holds. A delegate's parcel always has its own.
- **Test.** The script.
- **Cost.** About 135 bytes for each delegate. A delegate's export now uses its key, and warns if it cannot.
- **Limits.** Nobody saves a delegate's heartbeat. So a stopped gateway's parcel has none, and a stopped van needs the issuer's parcel before the delegate's.
