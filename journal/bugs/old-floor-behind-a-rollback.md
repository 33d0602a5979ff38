# An old floor took the version back after a rollback

- **Scripts:** `old_floor_takes_version_back_after_rollback`
- **Found by:** A model that tested the device.
- **How it showed:** With the floor alone restored, a device went from version 4 to version 2, which has the same bytes.
- **Cause:** Equal bytes raised the floor only if the floor's own release had left the cache, and a lease had kept it there.
- **Fix:** They also raise it to any later release that the root upholds, which would be activated at once in any case.
- **Test:** `an_old_floor_is_raised_past_a_rollback_although_its_own_release_is_still_cached` in the store's tests.
- **What failed:** Nothing failed.
- **Cost:** None known.
