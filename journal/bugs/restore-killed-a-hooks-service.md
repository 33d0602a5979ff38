# A restore in place killed a hook's service

- **Scripts:** `restore_in_place_kills_hooks_service`
- **Found by:** A model that tested the fixes to the device.
- **How it showed:** After `cp -a backup/. DATA/`, the hook's next run killed a service that a successful run had left behind.
- **Cause:** A run's [mark](daemonised-orphan-escaped.md) came from its lock file's inode and time of modification, which the restore put back.
- **Fix:** The mark also has the time of the file's last change, which no program can set. Each run gets a new one.
- **Test:** The script.
- **Cost:** If a daemon and its keeper are both killed, and the lock file is then restored, linked or given another owner or mode, an orphan
  that has closed its files is not found.
