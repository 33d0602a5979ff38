# A parcel never confirmed a delegated class

Script: `parcel_never_confirms_a_delegated_class`.

- **Found by** a model that tested parcels.
- **How it showed.** A van failed `--max-age` for a delegated class straight after a parcel from a gateway that passed. The parcels of the issuer and of the
  delegate did not confirm it either.
- **Likely cause.** `Export::of` adds only the issuer's heartbeat, and a delegate's export signs one only for a schedule that is due.
- **Fix.** None yet.
