# An import forgot a check from the daemon's command line

Script: `import_forgets_the_command_lines_check`.

- **Found by** a model that tested the fixes to devices.
- **How it showed.** `import --config` activated a bundle that fails the stopped daemon's `--check`.
- **Cause.** The file's checks replaced all the saved ones.
- **Fix.** `DATA/checks/@from-config` says that the saved checks came from a config, and only those are replaced. Others run beside the file's, and the import is refused if the two
  differ for one class. A running daemon may likewise have more checks than the file.
- **What failed.** Keeping every saved check that the file does not replace. `reload_differs_from_a_restart` showed that a check must go when it is taken out of the file.
- **Test.** Both scripts.
- **Cost.** Checks that an earlier release saved count as a command line's, until the next start or `device init`.
