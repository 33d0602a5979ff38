# A pipeline of blocks across a radio's hops, which lost

In `stacks`, 6 MB crosses six hops one at a time. A hop takes 30 s, so that cannot beat 180 s, and the target is 140 s. I built a
pipeline. It took a third off the time without liars and a tenth with them. But it delayed the revocation, and one liar could silence
a holder. **Bulk still goes a hop at a time, and the target is missed.**

The trial is `0aff8dda` ("Try a pipeline of blocks across a radio's hops"). Each switch is an environment variable with `DC_` before its
name, and `DC_LOG=1` prints every frame. Times are simulated seconds, measured with that change on top of `18cf1395`. The scenario is
`stacks` with stamps of 8 bits, cut to 700 s. Without liars, those five trucks are honest.

## The limit

The payload has five blocks. One block alone, of 1.2 MB, crosses the yard in 38 s without liars, which is 6.3 s a hop (measured, four seeds).
A device is jammed by the sender two hops ahead of its own, so blocks must be three hops apart. That gives 38 + 4 × 3 × 6.3 = 114 s (computed).

The 1 MB of `big-yard` and `platoon` is one block, so a pipeline of blocks cannot help them.

## The changes

| Switch | What it does |
|---|---|
| `MINT` | A partial holder mints fresh symbols from its solved blocks, checks them against the signed tree, and competes as a whole holder does |
| `ORDER=1` | Every sender serves the lowest block that is asked for, up to twice its symbols in each lap |
| `ORDER=2` | Only partial holders do so, and those that got the release by another link |
| `LEAD=1` | Another sender's block may lead the rest by 512 symbols and still count as help, as today. `ORDER` otherwise allows 2,560 |
| `SHARE` | A sender does not leave the air to symbols that it needs of the same payload |
| `FRESH=12000` | A partial holder serves a block only for so many milliseconds after solving it |
| `GAP=1000` | A sender rests for so many milliseconds after each block, so that the next hop can begin |
| `TURNS=200` | A sender that hears new symbols of an earlier block rests for twice their airtime, and at least a round, much as in Deluge |
| `HUSH=1000` | Ordinary bulk stops for so many milliseconds when an urgent release arrives |
| `FORWARD` | The second design: a partial holder forwards verified symbols as received, in a crowd as it does in a line |

## What each gains

These are means of the 6 MB's T99 on seeds 1 to 4. "Unfinished" means that no seed reached it in 680 s. The last column is the worst of
the eight runs, and its ceiling is 2 s. "Bounded" is `MINT`, `ORDER=2`, `LEAD=1`, `FRESH=12000` and `HUSH=1000`.

| Switches | Without liars | With liars | The revocation's C99 |
|---|---|---|---|
| **None** | **240** | **357** | **1.1** |
| `FORWARD`, `SHARE` | 550 | unfinished | 3.3 |
| `ORDER=1` | 326 | unfinished | 1.7 |
| `ORDER=1`, `MINT` | 191 | unfinished | 8.3 |
| `ORDER=1`, `MINT`, `SHARE` | 172 | unfinished | 7.5 |
| `MINT`, `FRESH=12000` | 228 | 350 | 2.9 |
| `MINT`, `FRESH=7000` | 232 | 322 | 2.7 |
| Bounded | 224 | 305 | 3.0 |
| Bounded, `SHARE` | 214 | 343 | 2.9 |
| The same with `FRESH=8000` | not run | 295 | 8.0 |
| Bounded, `SHARE`, `GAP`, `TURNS` | 158 | 315 | 5.2 |

The referee failed five of the twelve runs with `ORDER=1` and liars. I then added seeds 5 and 6, which I had not tuned on. The bounded
pipeline took 403 and 426 s on them with liars, against 341 and 347 s, so its gain was chance. These are means of all six.

| Without liars; with them | T99 | T50 | C99 |
|---|---|---|---|
| **None** | **233; 352** | **117; 214** | **64; 122** |
| Bounded | 233; 342 | 129; 257 | 73; 152 |
| Bounded, `SHARE`, `GAP`, `TURNS` | 155; 321 | 127; 247 | 97; 171 |

So even the best pipeline makes the median truck wait longer. Trucks near the gate give up their air to those beyond them.

It did this to other cases, in C99 on seeds 1 and 2.

| Case | None | Bounded, `SHARE`, `GAP`, `TURNS` |
|---|---|---|
| `muzzle-8mb` | 46, 50 | never, on either seed; 51, 53 without `TURNS` |
| `busy-gate`, the ordinary release, whose ceiling is 37 | 32, 31 | 30, 46 |
| `pass-8mb` | 31.8, 31.7 | 31.6, 31.7 |
| `big-yard` | 18.4, 16.6 | 20.2, 16.6 |
| `platoon` | 10.6, 12.0 | 11.7, 11.2 |

`HUSH` by itself gained nothing. Over twelve seeds, the revocation reached 119 of 120 trucks in 1.31 s with it and 1.34 s without. With no liars, that was
1.47 and 1.50 s.

## Why it lost

I plotted each sender's place and block against time.

- **A pipeline gives a liar more senders to keep going.** A hop at a time, the trucks ahead of the front have none of the payload to send. In a
  pipeline the first block reaches every liar early. Its neighbours then send that block without end, and jam the four that follow.
  `FRESH` bounds this by something that cannot be forged. But whole holders must answer for ever, so the last block still crawls past each liar.
- **Blocks keep apart only if senders take turns.** Without turns the second hop hardly began until the first had ended, probably because its
  sender could not hear requests above the gate's stream. `TURNS` ignores the guaranteed rate, so a liar's genuine symbols of an early block
  silence the holder of a later one.
- **The revocation waits longer.** The likely cause is that more of the yard lies between hidden senders whose holes do not coincide. I did not
  confirm that.
- **Forwarded symbols are lost by different listeners,** so each must be sent about three times (computed).

## Wrong guesses

- I expected order by itself to be free on a radio, as it is on a wire. It cost a third without liars.
- The first trial showed no pipeline at all. `Holding::learn_roots` ignores a partial payload, so most of its mints failed their check.

## Not tried

Turns that keep the guaranteed rate would take away the muzzle. They would leave the longer waits of the revocation and of the median truck,
which matter more than the last truck's ordinary bundle. The trial had no tests of memory, of spilled blocks, or beside 3f2bd40.
