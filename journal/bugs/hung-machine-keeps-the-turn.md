# A machine whose uploads hung stopped every heartbeat

Script: `hung_machine_stops_all_heartbeats`.

- **Found by** a model that tested the fixes to the issuer.
- **How it showed.** One daemon's uploads of the catalog hung, while its small ones passed. The healthy daemon signed no heartbeat for as long as
  that lasted.
- **Cause.** The fix for [a slow runner](slow-runner-loses-to-heartbeats.md). The hung daemon asked for the turn through every retry, and the other gave
  way without a limit.
- **Fix.** After a swap that fails, a process does not ask for 15 minutes. No heartbeat waits for over five.
- **Wrong guess.** Giving the turn up at each failure is not enough, by reading: a daemon has several threads that write, so one always has it.
- **Test.** `a_machine_whose_swaps_have_failed_does_not_ask_for_the_turn` and `a_heartbeat_waits_for_a_writer_for_five_minutes_at_most`.
- **Cost.** Until its first swap fails, a hung machine looks like a slow one, and heartbeats wait. A slow runner whose line also drops out
  may have to be run again.
