# A killed truck forgot a halt

Script: `killed_truck_forgets_announced_halt`.

- **Found by** a model that tested rollouts.
- **How it showed.** A heartbeat named a halt. The truck was killed ten seconds later, and activated the cancelled bundle on its date.
- **Cause.** Only the last heartbeat remembered the halt, and heartbeats were saved every ten minutes.
- **Fix.** Rollouts read [the saved record](../what-a-device-has-heard.md), and a heartbeat with news is saved at once.
- **Test.** `a_heartbeats_word_outlasts_...` in `driftcast-core/tests/core/missing_revocations.rs`.
- **Cost.** That of [the saved record](../what-a-device-has-heard.md): a write to the disk for each piece of news.
