# A false call for slices took over three quarters of a holder's airtime

- **Found by** `slices_beside_earlier_program`, which failed in CI with a share of 0.75. Six more runs gave 0.52 to 0.77, so it failed about one run in five. The bug is in 0.2.0 too.
- **Cause.** Spells of slices and of whole frames were equal by the clock, and nothing counted airtime. At 100 kbit/s a spell holds 26 KB, so a transfer of 20 KB could have two
  spells of slices around one of whole frames. And a sliced answer costs four times a whole one, so a holder that sends seldom spent four fifths of its airtime on half of its frames.
- **Fix.** From the first spell of slices on, each whole frame earns slices twice its airtime, and a frame is cut only if the last one has been paid for. Twelve runs of the unchanged script then gave 0.34 to 0.63.
  That rule alone made a truly chopped device miss the ten minutes more often on the slowest radio, so slices also became shorter, short frames got three spare ones, and a slow link now has two spells of slices in three.

## What we tried

These are simulated seconds beside a hidden liar that sends the shortest frames. The first column is 4 KB at 4 kbit/s, and the second 20 KB at 19.2 kbit/s, on 12 seeds. The third is 400 KB at 3 Mbit/s under a false call, which takes 2.1 s without one.

| Rule | 4 KB: median, and misses of 600 s | 20 KB | False call | Verdict |
|---|---|---|---|---|
| Spells alone, as before | 384; 2 of 144 | 464 | 3.6 | No bound on airtime |
| Spells, and whole frames earn their own airtime, up to a spell | 426; at least 3 of 48 | 473 | 3.6 | Starves the chopped |
| The same, but they earn twice that | 385; 0 of 48 | 447 | 3.6 | The script still saw 0.74, since the first spell had earned a whole spell |
| No spells; twice the airtime, up to a spell | 275; 0 of 48 | 377 | 4.8 | The best for the chopped, but a false call more than doubles a transfer |
| No spells; 1.5 times, and nothing saved up | 458; at least 3 of 48 | 430 | 4.2 | |
| Spells; twice the airtime, counted from the first spell of slices | 430; 12 of 144 | 464 | 3.4 | The bound holds, and the promise does not |
| That, with 3 slices sent for each needed, in place of 2.5 | 392; 6 of 144 | 428 | 3.5 | |
| That, with slices a third shorter instead | 393; 5 of 144 | 430 | 3.6 | |
| That, with shorter slices, and 2.2 for each and 3 more | 395; 4 of 144 | 433 | 3.6 | |
| **That, and two spells of slices in three on a slow link** | **363; 0 of 144** | **300** | **3.6** | Chosen. On every link the false call would cost 4.2 |

- **Wrong guess.** We first blamed only the rare answers, and the third row mends only those. Printing the script's byte counts showed that most of the slices were the transfer's.
- **Price.** On a slow link a liar can now take two thirds of a busy holder's time, where it took half. A revocation of 600 bytes at 4 kbit/s has a median of 182 s beside the hidden liar, where it had 158.
