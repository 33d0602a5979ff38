# A brief outage put many revocations off for a poll

Script: `brief_outage_puts_many_revocations_off_for_a_poll`.

- **Found by** a model that tried to break the fixes to mirrors.
- **How it showed.** Five seconds of 503 delayed 15 of 16 revocations by over ten minutes at `poll=15m`.
- **Cause.** The [shared pause](one-failed-request-puts-revocation-last.md) doubled at each item's first failure, and those all come at
  once.
- **Fix.** Only a failed retry doubles it.
- **Test.** The script.
- **Cost.** A failing server gets one request for each item before the pause grows.
