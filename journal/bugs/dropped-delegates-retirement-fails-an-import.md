# A dropped delegate's retirement fails an import

Script: `dropped_delegates_retirement_fails_an_import`.

- **Found by** a model that tested the fixes to the audit.
- **How it showed.** A new truck took every bundle of a courier's parcel, and `device import` exited with 1 for a retired class.
- **Cause.** The parcel has a replaced key's last release [for the audit](audit-passed-a-cut-that-a-truck-runs.md), and an import fails for each release that it refuses.
- **Still open.** Leaving the release out would let the audit pass a cut log again, which is worse. The failure is right on a truck that still has the class's bundle.
- **To try next.** Let an import pass over a refused retirement of a class of which the device has no bundle.
