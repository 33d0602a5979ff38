# A slow download drew every gateway

Script: `slow_download_draws_every_gateway`.

- **Found by** a model that tested the fixes to links.
- **How it showed.** 210 kB at 4 kbit/s made four gateways send 403 kB.
- **Cause.** Whatever needed over five minutes was overdue, even on a full line.
- **Fix.** Missing bytes get their time afresh after each minute in which they, or more urgent ones, filled two thirds of the link's `rate`.
- **Test.** The script, and `a_full_link_excuses_...` in `udp/search.rs`.
- **Cost.** A hostile gateway can hold a truck to two thirds of its rate. A line far slower than its `rate` still causes rounds, as
  `line_slower_than_its_rate_draws_every_gateway` shows, since it looks like a gateway that trickles.
