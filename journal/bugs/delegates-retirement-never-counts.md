# A delegate's retirement never reached a device without its floor

- **Scripts:** `delegates_retirement_never_reaches_floorless_truck`
- **Found by:** A model that tested the fixes to the store.
- **How it showed:** A delegate retired its class and stopped. The class stayed `waiting`, and `--max-age` failed, for good.
- **Cause:** The fix that gave delegates a heartbeat made their retirements depend on it.
- **Fix:** That part is undone. The issuer's fresh heartbeat is enough, unless it or the delegates' lists a later version.
- **Test:** `a_delegates_retirement_counts_unless_its_heartbeat_lists_a_later_release`.
- **Cost:** A relay that hides the delegate's heartbeat can again make such a device take a replayed retirement of a class that was revived.
  It had no bundle either way, and the retirement does not become a floor that it relies on.
