# An import skipped its config's check

Script: `import_skips_the_configs_check`.

- **Found by** a model that tested a device's clients.
- **How it showed.** A bundle that fails the check became active, and the import exited with 0.
- **Cause.** `import` went by the settings that were last saved, and skipped the file's keys.
- **Fix.** `import --config` reads the keys with the parsers of `run`, goes by them, and saves them. Beside a daemon that has others, it is refused.
- **Test.** The script, and `reload_differs_from_a_restart`.
- **Cost.** A config that leaves out what flags gave the device now resets that to its default.
