# What a one-way beam carries

This schedule has been replaced: see [beam-cycles.md](beam-cycles.md).

## The problem

A beam of 4 kbps hears no wants. It has several classes to carry, each with a checkpoint and some segments, for trucks
that tune in for a minute at unknown lags. A symbol is useless until its release statement has been heard, so the
statements compete for the same airtime. Three things must be chosen: each payload's share, how often to repeat the
statement, and on small frames how often to send an anchor.

## Shares, and the gap between statements

When these runs were made, recent urgent releases had 93% of the beam; the next section says why they now have 85%. Within a group, a payload's share falls with the square root
of its size and with the cube of how far back in the log it lies. The gap between statements, in frames, was then
`sqrt(2 * frames needed * the statement's frames)`, which balances the wait for the first against the cost of repeats.
For a patch that is about 3. The 2 has since [gone](#a-second-attempt). The exponents were reasoned, not swept.

Commit `4358344` has the alternatives as patches. They were run on the product as of `9d93317`, less one change to
two-way links.

    git apply bench/designs/schedule.patch && cargo build --release -p driftcast-lab
    EQUAL=1 python3 bench/cases.py run sat-patch --seed 1           # or GAP=2, GAP=6, or neither
    EQUAL=1 python3 bench/unlike.py far-behind satellite-region --seed 1 --keep DIR
    python3 bench/designs/dish_delays.py DIR/satellite-region/out/events.jsonl

Figures are simulated seconds, for seeds 1, 2 and 3. In `satellite-region` most trucks hear from each other, so the
table gives the worst delay on the ten that listen all the time.

| schedule | `sat-patch` C99 | `far-behind` C99, 20 versions | `satellite-region`, urgent | ordinary |
|---|---|---|---|---|
| **by weight** | **17.5, 19.2, 18.2** | 49, 49, 49 | **7, 7, 6** | 380, 967, 497 |
| equal shares | 34.0, 35.9, 35.3 | 94, 89, 93 | 21, 22, 24 | **81, 77, 105** |
| a gap of 2 | 18.3, 19.0, 18.7 | 49, 48, 48 | 7, 8, 8 | 573, 1,241, 567 |
| a gap of 6 | 20.2, 20.7, 20.6 | 50, 45, 48 | 16, 7, 8 | 466, 856, 576 |

Weights halve the contact that an urgent patch needs, mostly because equal shares give half the beam to a checkpoint
that no truck can finish in a pass. The gap matters little. A long one costs a truck one version behind 2 s, and takes
4 to 5 s off the median of one that is 20 behind (39 s against 43 to 44).

### What the weights cost

Ordinary releases shared 7% of the beam for two hours after each urgent one. On seed 2 of `satellite-region`, two
ordinary patches of about 2 KB reached only 94% and 97% of trucks within 600 s of contact, and the referee failed the
run. With equal shares all three seeds pass. That is a broken promise, which outranks speed.

One remedy was tried: `young.patch` gives an ordinary release eight times its weight for its first 15 minutes, at the
expense of other ordinary ones only. The worst ordinary delays on seeds 1 to 6 went from 380, 967, 497, 443, 358 and
1,037 s to 446, 741, 315, 324, 252 and 287 s. Seed 2 still failed.

With an urgent share of 78%, all six seeds pass. On seeds 1 to 3 the worst ordinary delay is
141, 143 and 168 s, and the worst urgent one 9.2, 7.2 and 7.1 s. With the boost as well (7403364) the ordinary ones
were 143, 126 and 121 s, but an old class then starved a device that was years behind, so the boost went again.

I then took 78% as settled, because `day` had 5 s to spare on seed 1. Seed 3 has three revocations within 18 minutes, so
trucks come to the beam two or three versions behind, and it gave 10.4 s. The product has 85%. The `day` column is for a
quick copy of seed 3, with every hostile device set to `replay` at a ratio of 1; the beam is the same.

| urgent share | `day`, truck C99 | `satellite-region`, worst ordinary delay on six seeds |
|---|---|---|
| 78% | 10.32 s | 141 to 168 s (three seeds) |
| **85%** | **8.71 s** | 157 to 211 s |
| 88% | 8.73 s | 234 to 271 s |
| 93% | not run | 358 to 1,037 s |

## A missed target: 50 KB on 256-byte frames

`sat-new-small` asks for a C99 of 210 s, and got 213 to 223 at first; it now gets 213 to 219. The symbols alone take 148 s. Each truck needs four
bursts, and at each it waits for an anchor, and at the first for the statement too.

These runs changed constants that were never committed. G is the frames between statements, A the frames between
anchors, and L the leaves that an anchor covers. Figures are C50 / C99 in the simulator.

| G, A, L | seed 1 | seed 2 | seed 3 |
|---|---|---|---|
| **16, 8, 16** (the product then) | 196.6 / 222.6 | 196.2 / 219.9 | 196.3 / 213.3 |
| the same, with aligned anchors | 196.6 / 222.6 | 195.7 / 219.4 | 196.7 / 218.3 |
| 8, 8, 16 | 200.9 / 220.1 | 201.1 / 221.3 | 201.8 / 218.9 |
| 12, 6, 12 | 200.3 / 217.6 | 199.6 / 220.1 | 200.3 / 218.6 |
| 12, 12, 20 | 197.8 / 228.0 | 195.6 / 222.0 | 195.8 / 222.8 |
| 10, 10, 20 | 203.9 / 230.9 | 204.1 / 226.0 | 204.4 / 223.4 |
| 12, 4, 8 | 211.4 / 229.3 | 211.4 / 227.5 | 210.9 / 227.7 |

The optimum is flat: more repeats shorten the tail and lengthen the median. So the formats were varied too, in a Monte
Carlo model of 1,500 trucks (`bench/beam_model.py` in commit `c7b972d`). For the product it reads about 3 s low.

| variant | median / C99 |
|---|---|
| the product | 192.7 / 216.1 |
| no node beside each symbol; two nodes | 199.8 / 221.7; 198.8 / 225.7 |
| nodes of 16, 10 and 8 B | 206.0 / 233.6; 189.7 / 214.3; 179.9 / 210.6 |
| a statement every 8 frames for the first 1,500, and then every 32 | 191.2 / 210.1 |

None meets the target. The last comes closest, but it fits the time of this scenario's first bursts and costs later
listeners, so it was rejected. We expect that keeping unverified frames until their anchor comes would meet it, but junk
could fill any such buffer, and nothing unverified is kept.

The wrong guess: on paper this case came to 206 s. That underrated the tail from losing the statement or an anchor at
each of the four bursts.

## A second attempt

The target is still missed. Commit `26cf670` has what was kept.

| | before | after |
|---|---|---|
| `sat-new-small` C99, seeds 1, 2 and 3 | 220.7, 222.8, 215.4 | 218.9, 216.3, 213.1 |
| C50 / C95 / C99 of 3,000 trucks, seeds 4 to 9 (`python3 bench/beam.py`) | 196.4 / 211.3 / 218.8 | 192.7 / 209.1 / 218.3 |
| `--mtu 200 --seeds 4 5` | 225.8 / 244.8 / 255.7 | 215.3 / 232.6 / 239.3 |
| `--mtu 340` | 177.7 / 199.4 / 209.5 | 176.1 / 198.6 / 208.8 |
| `--mtu 1400` | 146.6 / 162.1 / 172.7 | 146.2 / 161.4 / 169.5 |
| `--loss 0.25` | 248.8 / 279.3 / 289.8 | 248.5 / 281.2 / 295.5 |
| `--kb 10` | 41.0 / 49.1 / 52.4 | 41.4 / 48.1 / 51.8 |

At MTU 256 the median is clearly better, and the gain in C99 is within the noise: gaps of 12 and 13 gave 214.9 and
218.3 on the same trucks, and 217.4 and 218.0 in the model. Seeds 1 to 3 were run only at the end.

### Where the seconds go

Commit `7f437be` has a new model, `bench/designs/beam_model.rs`, which follows the tree that each of 30,000 trucks knows.
It gives 195.5 / 219.0 for the old schedule, against the simulator's 196.4 / 218.8.

    rustc -O bench/designs/beam_model.rs && printf 'old=1 acct=1\nG=13 acct=1\n' | ./beam_model

| seconds of contact | median truck, before | after | truck at C99, before | after |
|---|---|---|---|---|
| symbols kept (100 s of data; 33 of framing, header and one node) | 132.9 | 132.9 | 132.9 | 132.9 |
| symbols lost | 16.5 | 16.5 | 20.7 | 20.9 |
| anchors | 21.2 | 17.4 | 23.7 | 19.7 |
| statements | 8.3 | 8.8 | 9.2 | 10.0 |
| heartbeats | 1.0 | 0.9 | 1.1 | 1.1 |
| symbols dropped before the statement | 4.6 | 4.7 | 12.6 | 11.9 |
| dropped before a burst's first anchor | 7.2 | 8.2 | 12.2 | 14.8 |
| dropped after two anchors were lost | 1.1 | 1.0 | 4.1 | 4.3 |
| frames cut by a burst's edges, and latency | 2.7 | 2.9 | 2.8 | 2.7 |

This showed a mistake. The gap of 16 counted anchors as frames, so a cycle had 8 symbols and then 6, and the anchors
never stayed on round numbers, where they take fewer nodes. Now only symbols count, and a statement waits for the next
anchor that is due. The gap may then be any number on average, and dropping the 2 from its formula suits the tail.

### What lost

C50 / C99 in the model. G, A and L are as above, but count symbols.

| variant | | why not |
|---|---|---|
| G 8; 12; 16; 24 | 196.0 / 218.0; 193.6 / 217.4; 192.6 / 218.8; 193.5 / 225.7 | the product has 13 |
| the best of a grid over G, A, L, nodes beside a symbol and the next row | 196.2 / 216.6 | every saving in airtime comes back as waiting |
| the statement's frame carries the top two levels, and anchors omit them | 192.6 / 217.9 | 1 s |
| anchors between statements omit the top level; the top two | 192.4 / 221.2; 194.6 / 225.8 | newcomers cannot use them |
| a header of 3 B in place of 6 | 190.7 / 217.0 | 2 s, for a new wire format |
| no heartbeats at all | 191.5 / 217.8 | 1 s |
| G rises from 8 to 19, by one each time that the payload has been sent | 191.8 / 214.5 | trucks that come an hour late get 222.8 |
| G is 8 for 6 rounds, then 128 | 188.9 / 210.8 | fitted to this scenario; late trucks would often hear no statement in a burst |

The rising gap was also built (`beam.patch` in the same commit, on `e189fe2`). In the simulator it gave 191.5 / 215.2,
and 192.6 / 221.1 with `--late 2400`, so it takes from late trucks what it gives to early ones. Even the fitted schedule
misses. About 31 s of the slowest trucks' time goes to symbols that arrive before what would verify them. We found no
way to win 8 of those back without keeping such symbols or shortening the nodes.

Starting each blind stream on a multiple of 8 saves nodes too, but 200 holders that each send a few symbols then
collided: 208 duplicates beside 1,205 symbols, which a test caught. Streams now fall into step at their first sheaf's end.

The model also shows a cost that this case does not reach. If bursts are up to 90 minutes apart, the beam goes round all
4,096 leaves between them, a burst can repeat most of an earlier one, and C99 is near 250 s. Nothing was tried for it.

## Larger symbols for patches

`far-behind` took 49 s against a limit of 18. Its symbols left room for a whole path, and so filled 214 of 340 bytes.
That made each frame useful at once, but a truck that wants a patch must wait for the statement anyway. So the anchor
now follows each statement, in the same frame if it fits, and covers two gaps, which are only 4 frames.

C50 / C99 of 1,000 trucks, with `beam.patch` and `beam.py --mtu 340 --overhead 20 --behind N --seeds 4 5`:

| nodes beside a symbol | 3 behind | 20 behind |
|---|---|---|
| the whole path | 7.7 / 11.8 | 43.3 / 49.2 |
| **one** | **6.5 / 11.1** | **33.3 / 39.9** |
| two | 6.5 / 11.1 | 33.9 / 40.2 |
| three | 7.1 / 11.5 | 34.5 / 41.4 |
| two, with the anchor in a frame of its own | 6.9 / 11.5 | 34.7 / 42.2 |

The issuer now sizes symbols for the last three steps, not two, and pays for whole paths only up to one extra frame, not
eight. The price falls on a truck one version behind. With six earlier steps in the segment (`--history 6`):

| | before | after |
|---|---|---|
| 1 behind | 3.8 / 7.5 | 4.3 / 8.5 |
| 3 behind | 8.2 / 12.2 | 7.3 / 11.8 |
| 12 behind | 26.4 / 31.7 | 21.7 / 28.2 |
| `far-behind` C99, seeds 1, 2 and 3 | 49, 49, 49 | 40.5, 38.4, 37.7 |
| `sat-patch` C99 | 17.5, 19.2, 18.2 | 16.9, 17.4, 16.3 |
| the quick copy of `day`, seeds 1 and 3 | 5.15, 8.7 to 8.9 | 5.44, 8.59 |

A gap of 4 would help those far behind a little more, but cost those one or two behind 2 to 3 s at C99. The six seeds of
`satellite-region` still pass, with worst ordinary delays of 165 to 212 s and worst urgent ones of 6 to 10 s.

### What it broke on radios

The same symbols cross two-way links. Between pairs at 50 kbit/s and MTU 240, C99 for one step went from 2.7 s to 4.3
(`slow_patch.py` in `7f437be`). I guessed that the first anchor was simply lost too often, and sent it twice: 3.7 s. A
trace showed the real cause. An asker took unanchored symbols as a sign that its turn would come, and kept quiet for two
intervals, but a short answer ends before its second anchor.

Ignoring that sign with only one neighbour gave 2.7 s, but made `slow-radio` 1 to 4 s slower on each of four seeds,
probably because quiet trucks in a yard count few neighbours. Ignoring it only when at most 8 frames are needed gives 2.6
to 2.8 s, and leaves `slow-radio` as it was (a mean C99 of 21.6 s against 21.1). With the first of these remedies,
the second anchor gained nothing, so it went.

## A floor by deadline

The [explorer](explorer.md#closing-them) found slow beams on which a checkpoint of 5 to 19 KB got 3 to 5% of the airtime and
missed ten minutes, while its patch came round every few seconds. A larger fixed share for checkpoints would be paid by every
patch, even where the checkpoint is 8 MB and can never arrive. So the share now depends on whether it helps. A payload is raised
to five times its airtime in ten minutes, out of a third of what the others in its group have above that mark. One that could not
reach twice its airtime gets nothing. Urgent and ordinary releases keep their totals. The three numbers were reasoned, not swept,
and the fixed share was not built.

| Seeds 1, 2 and 3 | `a0aeb75` | `bf4e859` |
|---|---|---|
| `day`, truck C99 | 5.92, 5.36, 8.62 | 5.73, 5.36, 7.92 |
| `satellite-region`, C99 | 6.7, 8.1, 5.6 | 8.5, 7.0, 6.6 |
| the same, seeds 4 to 6 | 8.1, 8.1, 6.2 | 8.0, 7.7, 6.2 |
| its worst ordinary delay, on six seeds | 165 to 212 s | 137 to 177 s |
| its worst urgent delay | 6 to 10 s | 8 to 10 s |

`sat-patch`, `sat-new`, `sat-new-small`, `far-behind`, `slow-radio`, the three passes, `yard`, `crowd`, `liars` and `churn` gave the
same figures as before, to the last digit.

There is a cliff. On `sat-patch`'s beam, eight new trucks get a checkpoint of 20, 30 and 40 KB beside its patch in about 220,
310 and 410 s, and one of 50 KB falls back to 5%.

Old roots had the same trouble: five of them shared 4%, and went newest first, although a device can take them only oldest first.
They now go in that order, each once a minute, within 10% of the beam. At 4 kbit/s, a fleet that has rotated several times pays
for that for good, with up to 6% more of the airtime.
