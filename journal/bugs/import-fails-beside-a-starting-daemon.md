# An import failed beside a daemon that was starting

- **Found by** CI on a busy machine, where `patch_puts_an_urgent_bundle_behind_routine` could not set itself up.
- **How it showed.** `device import` said that the store was in use, and to stop the daemon.
- **Cause.** A daemon locks its store before it listens. In between, an import could neither ask it nor stand in for it.
- **Fix.** An import that finds the store locked tries both ways again, for up to 5 s. The scripts' rig for wires now also waits until a device is ready.
- **Test.** `import_fails_beside_a_starting_daemon`.
- **Cost.** An import beside another program that keeps the lock fails 5 s later.
