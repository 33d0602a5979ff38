# A removed data directory was only half made again

- **Scripts:** `removed_data_folder_is_half_made_again`
- **Found by:** A model that tested the fixes to the store.
- **How it showed:** The daemon activated bundles again, but `device status` said `stopped`, and `import` refused.
- **Cause:** The settings, the lists of checks and hooks, and the sockets were made once, at the start.
- **Fix:** The steps that make them are done again when their files have gone.
- **Test:** The script.
- **Cost:** A thread for each step, which looks at its files every 2 s.
