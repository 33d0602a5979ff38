# A forward step of the wall clock refilled a spent budget

Scripts: `clock_step_refills_a_budget` and `clock_step_during_a_stop_refills_a_budget`.

- **Found by** a model that tested the links, as a lead.
- **How it showed.** In the meter's test, a step of two days gave back all that had been spent since the start.
- **Cause.** A clock may be set long after the start, so its steps count as time stopped. That time was set against later spending too.
- **Fix.** A step refills each bucket by no more than the least that it has lacked since the start.
  That left one refill for each restart. So the file also names the machine's boot. In the same boot the clock has run all through the stop, and a later step
  counts only if a time service vouches for it. The script now carries 175 kB.
- **Second fix.** The clock's first reading was still believed, so a step while the daemon was stopped counted, and three of them carried 3.9 times what is allowed. Within one boot
  [the uptime now measures the stop](../only-elapsed-time-refills.md). The second script carries 173 kB.
- **What remains.** After a reboot, a false step gives the same readings as days switched off.
- **Test.** The script, and `after_a_restart_in_the_same_boot_...` and `a_step_of_the_clock_...` in `driftcast-core/src/budget/tests.rs`.
- **Cost.** A device that boots with a stale date, and restarts its daemon before the date is set by hand, gets its refill for the time that it was off only when it hears a signed date.
