# An upgraded import forgets its check's directory

Script: `upgraded_import_forgets_its_checks_directory`. This bug is open.

- **Found by** a model that tested imports after an upgrade.
- **How it shows.** The check cannot open its script, and a revocation is rejected. An import with `--config` then takes it.
- **Likely cause.** `add_flags` gives the directory only to the checks of this run. `stand_in` saves the recalled ones again without it.
