# A lost long poll went unnoticed

Script: `lost_long_poll_goes_unnoticed`.

- **Found by** a model that tested mirrors.
- **How it showed.** A NAT forgot a poll's connection. Two minutes later the truck lacked a revocation, and its status named no problem.
- **Cause.** TCP's first probe came after 240 s, and its retries took 120 s more.
- **Fix.** The first comes after 90 s, and the retries take 16 s. A budget under 2 MB keeps the old times, since probes would take 100 kB of it each day.
- **Test.** The script.
- **Cost.** An idle month goes from 4.1 MB to a computed 5.9, which misses the target of 5. No gap meets both: that target allows four probes in a poll of ten minutes, which are over 120 s apart.
  A gap in coverage of 16 s at a probe now costs a new connection.
- **Unchanged.** A truck sees that a server has lost the issuer when it next gets a heartbeat, as it does with static files. `confirm` sets that time.
