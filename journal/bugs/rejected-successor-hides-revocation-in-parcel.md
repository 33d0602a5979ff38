# A rejected successor hid a revocation in a parcel

Script: `rejected_successor_hides_revocation_in_parcel`.

- **Found by** a model that tested mirrors, by reading.
- **How it showed.** A truck rejected a parcel's small routine release, and kept the revoked bundle.
- **Cause.** A parcel had the shortcut only if over 5 kB followed it in the same epoch.
- **Fix.** That test is gone. A device's parcel, its mirror and its links take their releases from `Class::offered`.
- **Test.** The script.
- **Cost.** A statement for each such class, and those of its steps that the newest release cuts differently.
