# A new root made a device that was behind look current

- **Scripts:** `new_root_then_restart_hides_newer_version`
- **Found by:** A model that recorded clients' requests. One that tested the fix found that a start with a newer trust file did the same.
- **How it showed:** A device that knew of a newer version showed `current` between a new root and that version's repeat.
- **Cause:** The root ends the old keys' inactive releases and heartbeat, and status went by those alone.
- **Fix:** Status keeps their highest version until the new keys speak of the class, whether the root comes on the air or at a start.
- **Test:** `a_new_root_does_not_make_a_device_that_was_behind_look_current`, and the test after it.
- **Cost:** A version that a thief announced shows as the newest until then too. A restart after the root was taken forgets it.
