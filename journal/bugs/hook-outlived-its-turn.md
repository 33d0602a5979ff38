# An old run of a hook installed old policy last

Scripts: `timed_out_hook_outlives_its_turn`, `orphan_hook_with_redirect_installs_old_policy`.

- **Found by** a model that tested the clients.
- **How it showed.** A loader under `timeout`, or with its input redirected, survived its run and overwrote the next. A check also
  outlived an interrupted import.
- **Cause.** A run was known only by its process group and its standard input.
- **Fix.** Each run has a keeper process, which adopts its orphans and kills them all unless it succeeds, also when the daemon
  dies. If the keeper is killed too, the next run finds the lock on any descriptor. Other users can no longer take that lock.
- **Tried.** That missed [a process with no tie to its run](daemonised-orphan-escaped.md), if its keeper was killed.
- **Test.** `no_process_of_a_run_...`, `a_run_that_outlives_...` and `a_check_ends_with_the_import_...` in
  `driftcast/tests/services/`.
- **Cost.** One more process for each run, which stays while anything that the run started lives. A hook's parent is no longer the
  daemon.
