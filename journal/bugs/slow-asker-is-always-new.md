# Holders take each request of a slow asker for its first

`driftcast-lab explore --seed 70000617` found it.

- **How it shows.** Two liars fill a radio of 181 kbit/s, and a third repeats 100 genuine symbols, which take no airtime.
  A truck asks 65 times in ten minutes for an ordinary payload of 57 KB. Its two holders send six symbols in all.
- **Cause.** The flood leaves the truck a request every 8.5 s at the median, and every 22 s at worst. `Tenure::hear` starts afresh
  after a lull of 6.6 s, and the stream lapses after a patience of 8.8 s. So most requests count as the first. The third liar's
  symbols follow at once, and `Tenure::overhear` gives a new sender a round in which to be chosen. A holder would volunteer
  anyway once it is overdue, but that count starts again too.
- **It is older than it seemed.** The seed passes on 768c490, but the same story fails there under three of seven other seeds.

These are simulated runs of the story under its own seed and seeds 1 to 7. Times count from the start of the calm.

| Version | Misses of 8 | The others take |
|---|---|---|
| 768c490 | 3 | 141 to 571 s |
| 46030024 | 3 | 49 to 595 s |
| with a lull of at least 30 s | 0 | 49 to 272 s |
| with streams that last at least 30 s | 0 | 49 to 128 s |
| with both | 0 | 49 to 92 s |
| with both, once the chatter has defied the draw for 30 s | 2 | 49 to 478 s |
| with both, while chatter takes over a quarter of the air | 0 | 49 to 98 s |

- **Fix.** The last row: `Chatter::flood_lull_us`. The test is `holders_remember_an_asker_that_a_flood_seldom_lets_speak`.
- **Why not always.** That took `pass-lossy` on seed 2 from 8.9 to 11.4 s, over its ceiling. With the fix, 22 of 28 radio cases
  keep their figures on seed 1, and none passes its ceiling.
- **A wrong guess.** The defied draw seemed the natural sign of a flood. But one of these liars mostly replays symbols, which are
  not chatter, and one moment in which the bucket drains starts that count again.

## A long probe kept statements off the air

`driftcast-lab explore --seed 60000175` found a second way in which a flood silenced a holder.

- **How it shows.** On a radio of 6 kbit/s, the last of five roots takes five minutes to leave the issuer.
- **Cause.** Replayed adverts draw an overdue probe. The payload's floor let its frames through, but each was also charged to the
  device's share for answers. In a flood that share is about one frame in 30 s, so it was never out of debt.
- **Fix.** A frame of an overdue probe is charged to that share only if the share had room for it. The test is
  `a_long_probe_that_replays_draw_does_not_keep_new_keys_off_a_slow_radio`.
- **Gain.** Under eight seeds the story missed 5 times, and now never. The last device is done 166 to 262 s into the calm.
