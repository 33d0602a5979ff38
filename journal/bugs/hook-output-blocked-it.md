# A stalled log kept a hook from working

Script: `stalled_log_keeps_hooks_from_working`.

- **Found by** a model that tested the clients.
- **How it showed.** A hook that printed a line hung, or died of SIGPIPE.
- **Cause.** It inherited the daemon's descriptors.
- **Fix.** Its keeper takes the output, and passes on what the log has room for.
- **Test.** The script.
- **Cost.** A burst of output can lose lines, and `--log warn` shows none.
