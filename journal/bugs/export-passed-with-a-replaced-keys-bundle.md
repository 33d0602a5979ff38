# `device export` passed with a bundle that no device takes

Script: `export_passes_with_a_replaced_keys_bundle`.

- **Found by** a model that tested the fixes to the audit.
- **How it showed.** A courier ran a dropped delegate's revocation. Its export exited with 0, and a new truck got no bundle from the parcel.
- **Cause.** The parcel has that release [for the audit](audit-passed-a-cut-that-a-truck-runs.md), and the export counted it as carried.
- **Fix.** The export's check leaves out each release whose key has been replaced.
- **Test.** The script.
- **Cost.** None.
