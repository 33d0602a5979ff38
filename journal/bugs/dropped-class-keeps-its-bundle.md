# A class that was no longer taken kept its bundle

- **Scripts:** `dropped_class_keeps_revoked_bundle`
- **Found by:** A model that tested the device.
- **How it showed:** After `--class` was narrowed, revoked policy stayed in `active/` and at `/bundles/`.
- **Cause:** The class stayed active in the catalog, but had no targets.
- **Fix:** The start takes the bundle out of the catalog and keeps the floor. The node reports `Event::Retired`, and status has
  `removed_version`, from which OPA gets an empty bundle.
- **Test:** `a_class_that_is_no_longer_taken_loses_its_bundle_and_keeps_its_floor` in `crates/driftcast-lab/tests/bad_disks/`, and
  the script for the API.
- **What failed:** Nothing failed.
- **Cost:** A class that is taken again must be rebuilt or fetched.
