# An import refuses its config after an upgrade

Script: `import_refuses_its_config_after_an_upgrade`. This bug is open.

- **Found by** a model that tested the operator's tools.
- **How it shows.** The import says that the device was last given another check, and a revocation is not taken.
- **Likely cause.** That release saved a check without its directory, so `Program::runs_as` takes it for another.
