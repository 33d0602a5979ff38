# A refused job advised an incomplete `settle`

- **Found by** a model that tested the fixes for stolen keys.
- **How it showed.** A routine publication that a conflict refused gave a `settle` command without `--over`, which fails with several losers.
- **Cause.** The message is older than `--over`.
- **Fix.** It names the winner, and points to the command in `issuer status`, which also shows what would lose.
- **Test.** `a_refused_routine_job_leaves_the_settle_command_...` in the issuer's `tests/issuer/thefts`.
