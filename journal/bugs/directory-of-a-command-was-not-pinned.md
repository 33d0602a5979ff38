# A daemon's checks and hooks lost their directory in a deployment

- **Scripts:** `redeployed_directory_rejects_revocation`, `swapped_directory_runs_old_check`, `renamed_directory_doubts_hook`
- **Found by:** A model that tested other fixes.
- **How it showed:** After the daemon's directory was removed and made again, `./check` rejected every bundle. After it was swapped for a
  new one, the old check ran in silence. After it was renamed, a stopped device doubted a hook that had succeeded.
- **Cause:** f65e2e4 let a command from the command line inherit the daemon's directory, and asked for that directory's name at each use.
- **Fix:** The path is taken once, when the command is parsed. Every run and every record uses it.
- **Test:** The three scripts, in `tests/faults/clients`.
- **Cost:** None. A directory whose name is not UTF-8 is still inherited, and not saved.
