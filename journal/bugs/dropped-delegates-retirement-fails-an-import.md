# A dropped delegate's retirement fails an import

Script: `dropped_delegates_retirement_fails_an_import`.

- **Found by** a model that tested the fixes to the audit.
- **How it showed.** A new truck took every bundle of a courier's parcel, and `device import` exited with 1 for a retired class.
- **Cause.** The parcel has a replaced key's last release [for the audit](audit-passed-a-cut-that-a-truck-runs.md), and an import fails for each release that it refuses.
- **Fix.** A device that has nothing of a class is as the retirement would leave it, so the import passes over that. It still fails on a truck that has the class's bundle.
- **Option that lost.** Leaving the release out of the parcel would let the audit pass a cut log again.
- **Test.** The script.
- **Cost.** None.
