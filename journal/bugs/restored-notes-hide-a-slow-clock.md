# Restored notes hid a slow clock

- **Scripts:** `restored_notes_hide_slow_clock`
- **Found by:** A model that tested the fixes to the store.
- **How it showed:** After a restore of the data, a policy of three days ago had an age of 6 s, although the spare knew that the clock was slow.
- **Cause:** The spare was used only when there were no notes.
- **Fix:** The later of the two records is used: by uptime within a boot, and otherwise by the time that each had reached.
- **Test:** `notes_from_a_backup_do_not_hide_that_the_clock_is_slow`. The promise checker no longer excuses an age after a restore.
- **Cost:** A backup from before a fast clock was put right makes ages too high.
