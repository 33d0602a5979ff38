# An upgraded import forgets its check's directory

Script: `upgraded_import_forgets_its_checks_directory`.

- **Found by** a model that tested imports after an upgrade.
- **How it showed.** The check cannot open its script, and a revocation is rejected. An import with `--config` then takes it.
- **Cause.** `add_flags` gave the directory only to the checks of that run, and `stand_in` saved the recalled ones again without it.
- **Fix.** The recalled checks get the directory, and are saved with it.
- **Test.** The script.
- **Cost.** None. Until a command has been given the config, the directory is unknown, as it was to c62db97.
