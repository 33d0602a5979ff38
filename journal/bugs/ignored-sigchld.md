# An ignored SIGCHLD rejected every bundle

Script: `ignored_sigchld_rejects_every_bundle`.

- **Found by** a model that tested the connectors.
- **How it showed.** Checks and hooks that exited with 0 counted as failed.
- **Cause.** The kernel reaped them before the daemon could wait.
- **Fix.** The keeper handles the signal, and sends the verdict by a socket.
- **Test.** The script.
- **Cost.** None beyond the keeper's.
