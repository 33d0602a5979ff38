# A static mirror's heartbeat could come later than `confirm`

Test: `the_longest_pause_between_polls_does_not_put_a_heartbeat_off_beyond_confirm`.

- **Found by** a model that tested gateways and mirrors, as a lead.
- **How it showed.** By reading only. With `confirm=15m`, two fetches could be 915 s apart. A heartbeat is up to a minute old when it is
  fetched, so `--max-age 16m` could fail on a healthy truck.
- **Cause.** The poller took its next chance to be one `poll` away, and jitter adds up to a quarter.
- **Fix.** It allows one and a half.
- **Cost.** About 4% more heartbeats.
