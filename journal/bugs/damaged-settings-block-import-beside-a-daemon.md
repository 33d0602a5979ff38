# Damaged settings blocked an import beside a running daemon

Script: `damaged_settings_block_import_beside_a_daemon`.

- **Found by** a model that tested the fixes to devices.
- **How it showed.** `import --config` refused a revocation.
- **Cause.** It read the daemon's classes only from `settings.json`.
- **Fix.** Without that file, it compares the classes in the daemon's status.
- **Test.** The script.
- **Cost.** A daemon that takes every class then passes for one that names all those that it has heard of.
