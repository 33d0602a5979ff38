# No start on a disk that had turned read-only

- **Scripts:** `no_start_after_ext4_goes_read_only`
- **Found by:** A model that tested the device.
- **How it showed:** After `errors=remount-ro` the daemon ended with "cannot sync".
- **Cause:** Recovery insisted on syncing directories, which such an ext4 refuses.
- **Fix:** Recovery goes on where a directory can never be synced.
- **Test:** The script.
- **What failed:** Nothing failed.
- **Cost:** None. A start still fails there if it has a bundle to withdraw.
