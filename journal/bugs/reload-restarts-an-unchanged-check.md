# A reload restarted a check that had not changed

Script: `reload_restarts_an_unchanged_check`.

- **Found by** a model that tested the fixes to devices.
- **How it showed.** With a reload every 4 s, a revocation never passed a check of 6 s.
- **Cause.** The old checks were emptied before they were compared with the new.
- **Fix.** They are left whole.
- **Test.** The script.
- **Cost.** None.
