# A second issuer's heartbeat hid a slow clock

- **Scripts:** `second_issuers_heartbeat_hides_slow_clock`
- **Found by:** A model that recorded clients' requests.
- **How it showed:** A truck that was three days slow went from `slow` to `kept`, and `--max-age 1h` passed on revoked policy.
- **Cause:** Any heartbeat dated before the last was taken to show that the issuer had set its clock back, and the whole signed
  bound was given up.
- **Fix:** The bound falls only by as much as the date went back, unless that is half of its lead or more.
- **Test:** `a_stale_heartbeat_of_a_second_issuer_whose_clock_is_behind_does_not_hide_a_slow_clock` in `clock/tests.rs`.
- **What failed:** Always lowering it by that much was dropped unbuilt: after a wrong date it leaves ages too high by the time between
  the two heartbeats.
- **Cost:** After an issuer's small correction, ages may be too high until two heartbeats keep pace.
