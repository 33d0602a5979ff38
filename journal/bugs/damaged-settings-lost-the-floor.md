# Damaged settings withdrew every bundle

Script: `damaged_settings_withdraw_every_bundle`.

- **Found by** a model that tested a device's storage.
- **How it showed.** After one bad byte the daemon looked in the default place, and took its floor for lost.
- **Cause.** It fell back on the default without asking whether a floor was there.
- **Fix.** It stops and changes nothing, unless it finds a floor or is given `--floor`.
- **Test.** `a_daemon_whose_settings_and_floor_...` in `driftcast/tests/places.rs`.
- **Cost.** Such a device relays nothing until it is given `--floor`.
