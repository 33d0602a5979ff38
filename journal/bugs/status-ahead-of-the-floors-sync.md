# Status showed a version before the floor's sync

- **Scripts:** `status_shows_version_before_its_sync`
- **Found by:** A model that tested the device.
- **How it showed:** With a floor whose sync failed, `device status` showed a repeat or a retirement, and then the old version
  again.
- **Cause:** The disk overruled the daemon, although for such releases only the floor had changed, and the daemon could still take
  that back.
- **Fix:** The disk overrules the daemon only once the bundle's file has changed.
- **Test:** The script.
- **What failed:** Nothing failed.
- **Cost:** None. A daemon that is paused or killed inside that sync still leaves status to the disk alone.
