# A full disk hid a theft

Script: `full_disk_hides_theft`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** With the issuer's directory or floor full, the daemon heard a thief's release. `issuer status` exited with 0, and the theft metric was 0.
  If the floor had room, heartbeats went on confirming the old version.
- **Cause.** The status and the metrics went only by what was recorded. Heartbeats could do without the directory, and hearing could not.
- **Fix.** Both now use `Machine::note`, for which the floor is enough. If that is full too, the daemon judges the state with what it has heard added in memory, for its
  log and metrics. It tells `issuer status` that it has an alarm which it cannot record, and that fails.
- **Test.** `an_issuer_with_a_full_floor_reports_a_theft_that_it_cannot_record` and `no_heartbeat_confirms_what_a_thief_has_replaced_while_only_the_directory_is_full`.
  The script failed before, and holds with either disk full.
- **Cost.** With a full floor only the daemon's log names the class, and a daemon that restarts must hear the release again. While it cannot record, it reads the state twice as often.
