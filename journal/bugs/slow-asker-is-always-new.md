# Holders take each request of a slow asker for its first

Open. `driftcast-lab explore --seed 70000617 --count 1` shows it.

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

- **Why it is not fixed.** Both changes together altered five of the six radio cases that were run, each on three seeds.
  `pass-lossy` on seed 2 went from 8.9 to 11.4 s, over its ceiling of 11. The maps of `busy-gate` on seed 1 took 37.2 s, over 37.
  Three seeds cannot tell a cost from chance. Neither change was run alone on the cases.
- **What to try.** Lengthen both only while the chatter has defied the draw for `LONGEST_GAP_US`, which `Chatter::carried` already
  tests. Honest devices cannot cause that, so radios without liars should keep their records.
