# The last good version was not rebuilt beside a newer release

- **Scripts:** `damaged_bundle_never_rebuilt_beside_newer_release`
- **Found by:** A model that tested the device.
- **How it showed:** After one byte rotted, a device had no bundle while a newer release was rejected or absent.
- **Cause:** Only the newest and the in-between release were targets.
- **Fix:** While nothing is active, the floor's release is a target too. It gets room first if it is in hand and last otherwise,
  and is fetched only while no neighbour gives a later one.
- **Test:** `a_damaged_bundle_is_rebuilt_or_fetched_beside_a_newer_release_that_is_rejected_or_absent` in
  `crates/driftcast-lab/tests/bad_disks/`.
- **What failed:** Nothing failed.
- **Cost:** A bundle whose key has since been revoked is rebuilt too. Undamaged, it would have stayed.
