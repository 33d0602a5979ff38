# `device check` passed what could not work

Scripts: `check_passes_script_that_cannot_start`, `check_passes_settings_that_run_refuses`.

- **Found by** a model that tested the clients.
- **How it showed.** It passed scripts with Windows line ends or no interpreter, and floors that `run` refuses.
- **Cause.** It looked only for the program's file, and excused every error of the store.
- **Fix.** It runs as the owner, follows `#!` lines, and tests both directories, their fleet, and what can be told of the links.
- **Tried.** It binds nothing, so it misses an API address of another machine, and [missed ports](check-missed-ports.md). It does not
  look inside machine code.
- **Test.** `device_check_fails_on_...` in `driftcast/tests/services/`.
- **Cost.** None.
