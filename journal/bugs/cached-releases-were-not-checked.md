# The half-hourly check left out cached releases

- **Found by:** A model that fixed the store.
- **How it showed:** In virtual time, a cached release was damaged half an hour before a restart. The device then forgot that version and
  removed its payloads, although the running node had held the statement all along.
- **Cause:** The check read only bundles and payloads, where the docs promised all files.
- **Fix:** It compares each release's file with the statement in memory, and a wrong one is written again.
- **What failed:** Nothing failed.
- **Test:** `a_damaged_release_is_written_again_before_a_restart_can_forget_it`.
- **Cost:** One small read for each cached release at each check.
