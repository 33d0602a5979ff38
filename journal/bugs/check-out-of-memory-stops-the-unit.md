# A check that ran out of memory stopped the whole unit

Script: `check_out_of_memory_restarts_unit`.

- **Found by** a model that tested the operator's tools.
- **Cause.** By default systemd stops a unit when the kernel kills any of its processes for memory.
- **Fix.** The unit has `OOMPolicy=continue`.
- **Test.** `systemd_lets_the_daemon_go_on_...` in `driftcast/tests/services/` has systemd load the unit, and reads the policy that it
  would apply. The script needs a guest machine with systemd, so it is not in the project, and it has not been run on the fix.
- **Cost.** None.
