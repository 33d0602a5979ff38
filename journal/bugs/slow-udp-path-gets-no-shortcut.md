# On a slow UDP path, a revocation waited behind the large release that replaced it

Script: `slow_udp_path_gets_no_shortcut`.

- **Found by** a model that tested the links.
- **How it showed.** Over 4 kbit/s with no `rate`, a revocation of 7 bytes that 400 KB of routine had followed was not there after ten
  minutes. With `rate=4kbit` it took 4 s.
- **Cause.** A holder offered the shortcut only if what follows takes a minute at the link's rate. A UDP link has no measured rate, so that
  was its ceiling of 50 Mbit/s. Any wire that is told too high a rate had the same fault.
- **Fix.** On a wire the minute is reckoned at 4 kbit/s at most.
- **Not built.** A rate from the window or the round trip. A policer lets the first frames through at once, and a short contact has no
  others.
- **Test.** The script, and `a_wire_that_may_be_slower_than_its_ceiling_brings_a_revocation_before_its_large_successor`. Both failed before.
- **Cost.** On a fast wire, a device that lacks a revocation with over 30 KB after it hears one more statement and may activate one more
  version. Where the class travels whole, it may fetch up to twice the bytes.
