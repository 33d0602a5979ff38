# Polls overran a link's rate, and starved its data

Script: `polls_overrun_rate_and_starve_data`.

- **Found by** a model that tested the links.
- **How it showed.** A hub with `rate=4kbit` and 1,000 silent peers sent 19.6 kbit/s, and its one live truck got nothing.
- **Cause.** Polls were charged to the pacer but never waited for it.
- **Fix.** They wait in two queues, for peers that answer and for silent ones, each with a share of the rate while data waits. Answers to
  polls have a share too.
- **Test.** The script.
- **Cost.** On that hub a round of polls takes 74 s, or ten minutes while data fills the link.
