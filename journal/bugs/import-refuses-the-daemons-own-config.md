# An import refused the daemon's own config

Script: `import_refuses_the_daemons_own_config`.

- **Found by** a model that tested the fixes to devices.
- **How it showed.** `import --config ../etc/t.toml` said that the daemon's check differed.
- **Cause.** A check runs in its config's directory, and the two paths were compared as spelt.
- **Fix.** The import resolves both. They are still saved as spelt, since a symbolic link may later lead to a new deployment.
- **Test.** The script.
- **Cost.** None.
