# `device init` ran beside an earlier release's daemon

Script: `init_ignores_lock_of_earlier_daemon`.

- **Found by** a model that tested the fixes for the clients.
- **How it showed.** After a rollback, this release's `init` exited with 0 while the daemon ran. No damage was shown.
- **Cause.** Once [the private lock](local-user-blocked-the-owner.md) exists, the directory's own is not heeded.
- **Fix.** `init` looks for a daemon's socket first, as `run` and `import` do.
- **Tried.** An earlier release's `init` or import has no socket, and is still not noticed on such a device.
- **Test.** The script.
- **Cost.** None.
- **Ended** when [programs before 0.2.0 lost their support](../older-programs.md). The script went with it.
