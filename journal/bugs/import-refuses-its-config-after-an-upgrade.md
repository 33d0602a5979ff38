# An import refuses its config after an upgrade

Script: `import_refuses_its_config_after_an_upgrade`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** The import says that the device was last given another check, and a revocation is not taken.
- **Cause.** c62db97 saved a check without its directory, so `Program::runs_as` took it for another.
- **Fix.** Such a check is known by its words, and takes the config's directory. Without that, it would run wherever the import was started, and reject sound bundles.
- **Test.** The script, and `upgraded_import_runs_its_check_beside_the_config`.
- **Cost.** If that release's daemon was given the same words in another directory, the import does not notice.
