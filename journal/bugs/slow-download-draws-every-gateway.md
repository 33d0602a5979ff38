# A slow download drew every gateway

Script: `slow_download_draws_every_gateway`.

- **Found by** a model that tested the fixes to links.
- **How it showed.** 210 kB at 4 kbit/s made four gateways send 403 kB.
- **Cause.** Whatever needed over five minutes was overdue, even on a full line.
- **Fix.** Missing bytes get their time afresh after each minute in which they, or more urgent ones, filled two thirds of the link's `rate`.
- **Test.** The script, and `a_full_link_excuses_...` in `udp/search.rs`.
- **Cost.** A hostile gateway can hold a truck to two thirds of its rate. A line far slower than its `rate` still causes rounds, as
  `line_slower_than_its_rate_draws_every_gateway` shows, since it looks like a gateway that trickles.
- **Tried for that, and undone.** The gateway in use cannot delay another's answer except by filling the line. So while a download was only slow, a trial ended if its challenge came half a second later than the
  quickest round trip. The truck was sent 1.36, 1.51, 1.70 and 2.16 times what its line carried, against 1.76 and 2.43 without the rule. In three of those four runs some challenge found the queue empty, and
  that trial cost 43 to 88 kB. Ending the whole round at a late answer would let two hostile gateways keep a truck. The control also fails by chance, with 1.08, 1.08, 1.13 and 1.35 against a limit of 1.25.
