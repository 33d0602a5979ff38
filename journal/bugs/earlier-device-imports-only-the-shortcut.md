# A device of an earlier release, near its cap, needs two imports of a parcel with a shortcut (open)

Script: `earlier_device_imports_only_the_shortcut`.

- **Found by** a model that tested other fixes. Carrying shortcuts in parcels caused it.
- **How it shows.** A new device of c62db97, with a cap of four times the bundle, imports a new parcel and exits with 0. It says that the
  release is not active, and has none. A second import mends it.
- **Cause.** That program gives its room to the urgent release first, and reads a parcel's payloads once.
- **Why it is open.** The fault is in the earlier program. Without the shortcut, a gateway that caught up from a parcel keeps a revocation
  from a spent truck, which is worse.
