# Two issuing machines with different clocks kept a truck without its floor waiting

Script: `two_issuers_clocks_keep_floorless_truck_empty`.

- **Found by** a model that checked a record under load.
- **How it showed.** With the standby 20 s slow and the truck 90 s, the truck was still `waiting` after ten minutes.
- **Cause.** A heartbeat was compared only with the one before it, which was always the other machine's.
- **Fix.** It is compared with the last four.
- **Test.** `heartbeats_keep_pace_although_a_second_issuer_with_another_clock_signs_between_them`, which failed before. The script then
  held, and was not kept.
- **Cost.** None seen. Five machines that take strict turns, with clocks that all differ, would still fail.
