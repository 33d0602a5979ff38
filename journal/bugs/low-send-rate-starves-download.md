# A limit on sending starved receiving

Script: `low_send_rate_starves_download`.

- **Found by** a model that tested radios.
- **How it showed.** A truck with `rate=4kbit` on a 3 Mbit/s radio got 170 KB of 2 MB in 600 s.
- **Cause.** Its timers took the limit for the medium's rate, so it asked far less often than the holder's streams lapsed.
- **Fix.** Where a modem program describes a medium over four times as fast, timers follow the medium. The limit paces the frames,
  and a lone device's beacons.
- **Test.** `a_device_that_may_send_little_...` in `driftcast-core/tests/core/radios/mod.rs`, and the script for the daemon.
- **Cost.** Such a link does not measure collisions. Multicast and KISS links do not know their medium's rate, so they are as
  before.
