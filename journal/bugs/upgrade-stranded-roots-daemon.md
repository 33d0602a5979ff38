# An upgrade stranded root's daemon in a user's directory

Script: `upgrade_strands_root_daemon_in_users_directory`.

- **Found by** a model that tested the fixes for the clients.
- **How it showed.** The daemon became the directory's owner, could write none of root's files, and activated nothing.
- **Cause.** [The fix for root's run](root-ran-the-daemon.md) went by the owner of `DATA` alone.
- **Fix.** `run` and `check` stay root's where `active/` and `format` are root's, and the floor is no other's.
- **Tried.** `init` and an import into the stopped device still act as the directory's owner, and so fail: that user could choose the
  checks that an import runs.
- **Test.** The script.
- **Cost.** As before that fix, such a daemon works as root in a directory that another user can change.
