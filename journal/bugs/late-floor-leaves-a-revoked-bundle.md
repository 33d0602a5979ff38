# A floor that was mounted late left a revoked bundle active

- **Scripts:** `late_floor_leaves_revoked_bundle_active`
- **Found by:** A model that tested the fixes to the store.
- **How it showed:** The floor's card once dropped out. After a revocation, a restore and a late mount, the revoked bundle stayed `current`.
- **Cause:** Mending wrote a floor on the bare mount point, where it grew old. The store then rose to the real one, and never told the node.
- **Fix:** Mending leaves a bare mount point alone. The node learns of a risen floor and withdraws what is below it, and the daemon notices
  a mount over a floor with the same file names.
- **Test:** `a_floor_that_is_mounted_over_an_older_one_has_the_revoked_bundle_withdrawn`. The script stays, for real mounts.
- **Cost:** An activation or a new root still writes [a floor on the bare mount point](floor-on-a-bare-mount-point.md), since a revocation
  must not wait for the card. Linux before 5.8 does not report mount points, so mending writes there too.
