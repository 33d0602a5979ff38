# Status passed without the heartbeat key

Script: `status_passes_without_the_heartbeat_key`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** The key was damaged, the daemon confirmed nothing, and status had no warning.
- **Cause.** Status looked only for the release key.
- **Fix.** It fails if a daemon with no shared store lacks the key. Where another machine may sign, or no daemon runs, it warns. A runner is not asked for one.
- **Test.** The script.
- **Cost.** None.
