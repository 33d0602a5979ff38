# A long heartbeat was lost by chance

Script: `beam_of_many_classes_starves_heartbeats`.

- **Found by** a model that ran that script after [the first fix](beam-starves-heartbeats.md).
- **How it showed.** About 3% of runs failed, since one of eight listeners heard no whole heartbeat in ten minutes.
- **Cause.** One lost frame of five wasted the rest of a round.
- **Fix.** [Each frame goes out twice](../beam-heartbeats.md), in the same share. By computation under 0.01% of runs now fail.
- **Test.** In `beam_heartbeats.rs`, 3 of 2,000 listeners got none before the fix, and all get one with it.
- **The script** also had a race. On a busy machine it looked for withdrawn bundles before the last daemon had started, and could not test. It now waits for that.
- **Wrong guess.** We had computed that a repeat gains nothing. That was for whole heartbeats, and went by the mean alone.
- **Cost.** Other lanes keep their shares. In the core's rig, 1,000 listeners with the load of `beam_of_many_classes_misses_ten_minutes` needed 483 s on average,
  with a deviation of 17 s, and 549 s at most. Before the fix, 400 needed 482 s, and 563 s at most.
