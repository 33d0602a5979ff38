# A hook counted as sound without evidence

Scripts: `hook_failure_hidden_by_full_disk`, `hook_that_never_ran_looks_healthy`, `hook_killed_by_stop_looks_healthy`.

- **Found by** a model that tested the clients.
- **How it showed.** `--max-age` passed and `hook_failing` was 0 or absent, while the program had old policy.
- **Cause.** Status read only the records, and took a missing or unfinished one for no trouble.
- **Fix.** A running daemon answers from memory, and `hooks.json` lists the hooks for a stopped one. One function decides for both
  the verdict and the metric, and it needs a success for the active version.
- **Test.** `a_hook_is_sound_only_on_the_evidence_...` and `a_failure_that_cannot_be_recorded_...` in `driftcast/tests/services/`,
  and the first script.
- **Cost.** A hook is in doubt for as long as each run takes.
