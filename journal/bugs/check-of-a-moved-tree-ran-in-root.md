# A check whose directory had moved ran in `/`

- **Scripts:** `moved_tree_import_rejects_revocation`
- **Found by:** A model that tested other fixes.
- **How it showed:** A device's whole tree was mounted elsewhere. An import from inside it did not find `check.sh`, and rejected a sound
  revocation.
- **Cause:** The keeper went to `/` if it could not enter a command's directory. Since f65e2e4 every saved check has one.
- **Fix:** It stays in its caller's directory, where c62db97 ran every command.
- **Test:** The script, in `tests/faults/clients`.
- **Cost:** While the saved directory is gone, a relative path means whatever has that name where the import is started, as at c62db97.
