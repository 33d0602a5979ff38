# A library's daemon kept its lock after it had stopped

- **Scripts:** `library_stays_locked_after_stop`
- **Found by:** A model that tested the clients.
- **How it showed:** After `run` had returned and the last `Handle` was dropped, up to 30 of 100 openings were refused.
- **Cause:** The threads of the lanes, the sentry and the control sockets held the store until they noticed the stop.
- **Fix:** The store goes with each job, and the sentry has no share in it. The threads that accept clients are joined. The others are not,
  since a stalled disk would then hold up the stop.
- **Test:** `crates/driftcast/tests/embedded.rs`: `an_idle_daemons_directory_can_be_opened_as_soon_as_it_has_stopped`.
- **Cost:** None. A command that is still being answered holds the lock until it has been.
