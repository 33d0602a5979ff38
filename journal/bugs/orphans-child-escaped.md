# The child of an orphaned hook installed old policy last

Script: `orphan_of_killed_keeper_installs_old_policy`.

- **Found by** a model that tested the fixes for the clients.
- **How it showed.** The daemon and the keeper were both killed. A loader under `timeout`, started by Python, outlived the next run.
- **Cause.** Only the groups of those who held the run's lock were killed.
- **Fix.** Their descendants are too. Each is stopped until all have been found.
- **Tried.** That missed [one with no tie to the run](daemonised-orphan-escaped.md).
- **Test.** `an_orphans_child_...` in `driftcast/tests/services/`.
- **Cost.** None.
