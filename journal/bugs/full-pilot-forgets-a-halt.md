# A pilot with a full disk forgot a halt

Script: `full_pilot_forgets_a_halt`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** It heard a routine halt, restarted, and called the halted bundle `current`.
- **Cause.** Only an urgent release's statement could evict cache.
- **Fix.** So can any statement above an active bundle, and the file of [the saved record](../what-a-device-has-heard.md) when it alone shows the news. They
  take nothing that an update is waiting for.
- **Test.** `a_full_disk_gives_up_cache_to_record_a_heartbeats_word` in `driftcast-core/tests/core/missing_revocations.rs`.
- **Cost.** A truck whose disk is wholly full may give up a payload that it could have passed on.
