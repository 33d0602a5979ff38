# A hook's process that had cut every tie outlived its turn

- **Found by** a model that fixed [an orphan's child](orphans-child-escaped.md).
- **How it showed.** A hook started a process with `setsid --fork env -i`, which closed its files. After SIGKILL to the keeper, the next
  run saw it alive.
- **Cause.** Without its keeper, a run was known only by its lock, its groups and its parents.
- **Fix.** Each run carries a number as its soft limit on file locks, which Linux passes on and does not enforce. It comes from the lock
  file's inode and times, and a success changes those. All that carries the present number is killed before a run.
- **Tried.** A variable would be lost to `env -i`, and a control group needs rights that the daemon lacks. There is no number while the
  lock file cannot be made or its disk is read-only, and a process can still shed it by setting that limit or becoming another user.
- **Test.** `a_process_with_no_tie_...` in `driftcast/tests/services/`, with the daemon alive and killed.
- **Cost.** `/proc` is read once before each run of a hook.
