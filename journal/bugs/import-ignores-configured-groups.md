# An import ignored its config's groups

Script: `import_ignores_configured_groups`.

- **Found by** a model that tested rollouts.
- **How it showed.** A truck that had left a group activated that group's staged bundle.
- **Cause.** `import` went by the settings that were last saved, and skipped the file's keys.
- **Fix.** `import --config` reads the keys with the parsers of `run`, goes by them, and saves them. Beside a daemon that has others, it is refused.
- **Test.** The script.
- **Cost.** A config that leaves out what flags gave the device now resets that to its default.
