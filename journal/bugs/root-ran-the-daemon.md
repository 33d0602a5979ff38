# Root's run left files that the owner could not use

Scripts: `run_as_root_locks_out_the_daemon`, `root_run_blinds_hook_status`.

- **Found by** models that tested a device's storage and the clients.
- **How it showed.** The owner's daemon did not start, or could not record a failing hook.
- **Cause.** `run` alone did not act as the owner.
- **Fix.** It does, and says so in the log.
- **Test.** The scripts.
- **Cost.** A daemon that is meant to be root's needs directories that are root's, unless [it has run there before](upgrade-stranded-roots-daemon.md).
