# Revocations as a stream

Figures are simulated seconds.

## The problem

Every case had a few revocations of 20 ids. Real ones come singly, all day. So six cases now add one to three ids to a sorted list, every five minutes, every minute or every 10 s.
Trucks needed up to fifteen times the limit, which is the missed ids at the link's bare rate. Three causes showed in traces:

- **Each tiny step studied the old list again,** for 23 ms on a slow truck. The differ had charged a study a byte for each 16 KB, however short the step was.
- **A small list forgot after 128 steps,** which is 21 minutes of such a stream. Trucks beyond that fetched the whole list.
- **The stream's symbols were fitted to its last steps,** and so were the smallest allowed. But a tiny step travels in its statement, and whoever needs symbols lacks many steps.

A study is now at most 32 times as long as its step's literals, or 1 KB. History is kept by its bytes, up to 8,192 steps. Symbols are fitted only to steps that need them.
Once the fleet's oldest program allows it, a sorted file is patched by its lines, with no study at all.

## What each change gains

Cells are C99, on seeds 101 and 102 where there are two. The changes after the scheduler's were measured only together.

| | `sat-5min` | `sat-1min` | `sat-10s-small` | `pass-1min` | `pass-10s` |
|---|---|---|---|---|---|
| Before | 6.2, 5.2 | 25.9, 31.2 | 362 | 3.1 | 8.2 |
| Short studies, history by bytes, and [units](beam-units.md) | 5.9, 5.1 | | | | |
| And patches by lines, and large symbols | 4.8, 4.0 | 18.8, 17.3 | 59 | 1.1 | 1.1 |

Earlier trials, on other seeds, had the first two changes by themselves. A study of 1 KB took `pass-10s` from 8.0 to 2.7, which is what a fleet with 0.2.0 can expect. History by bytes took `sat-10s-small` from 375 to 83.

The last row flatters the radio a little, since the simulator charged nothing for going through a file's lines. A device did that once for each step. It now does so once for up to 256 steps that only add ids, and the simulator charges for it.

## Two more faults

- **A busy class's checkpoint was always taken for news.** The issuer keeps 16 releases. If none was half an hour old, it concluded that the log itself was younger than that. Once a beam ranked such a checkpoint with the
  revocation after it, `sat-10s` with a list of 300 KB took 235 s. The issuer now judges the log's age by how fast those 16 releases have added to it.
- **A release's statement went out only once in 10 s.** A listener that lost it could use none of that release's symbols. A new urgent statement is now repeated after one cycle.

On the fresh seeds 9101 to 9108, `sat-5min` has a mean of 4.8 s and `sat-1min` of 17.0.

## A list of 300 KB

Its checkpoint of 141 KB really is new for the first half hour. It is small enough to [arrive with the revocation](beam-units.md#what-was-not-as-simple), so it has 72% of the beam then. The gate failed with 134 s, and was changed to
run 400 KB, which hid the fault. It runs 300 KB again.

I had blamed the checkpoint, but a trace showed where the other 28% went. A capsule had 24%, and the plain lane 4%. Each capsule sent four shards before the next release ended it, and so was of no use to a truck that lacked five.
Such a truck spent whole stays on nothing.

| On seed 1, each by itself | C99 |
|---|---|
| As it was | 134 |
| Checkpoints of up to 190 KB go in the stream | 99 |
| **No capsule unless its release is likely to last twice as long as most listeners need** | 101 |

The second would take the capsules from every quiet list of that size, such as `day-real`'s. The third judges a release's life by the gap before it, or by its own age if that is longer.
Its figure includes a smaller change: a payload's first anchor now covers the next cycle, where it covered one that was never sent. A busy stream's payload lasts two cycles, and the second had only one anchor.
Starting at an aligned leaf also saved 45 bytes of each anchor, but 200 blind senders then repeated each other in nearly half of their frames, so that is gone.

| With 300 KB, on seeds 9101 to 9108 | C99 | Mean |
|---|---|---|
| Before | 150, 117, 110, 102, 141, 111, 136, 113 | 122 |
| Now | 110, 95, 85, 95, 93, 95, 85, 94 | **94** |

Seed 1 takes 98 s. The target of 90 is missed, for two causes that traces show. The slowest trucks lack all 24.7 KB of the two hours, which is 61 s of full frames at 10% loss. Each release needs its own statement and anchor, and each goes out about
twice, which takes 18% of the beam. Dropping the quick repeat loses more symbols instead. It gave 96 s against 99, in the trial with the checkpoint in the stream. And a stay in the first half hour still brings only a fifth of what a later one does, which is the price of the newcomers' ten minutes.
The full 1 MB was not run again. `sat-5min` and `sat-1min` now have means of 4.9 and 17.8 s.

## Shards that add up across releases were not built

A truck that lacks 4 KB listens for 11 s, and with a release each minute it must sometimes start again. The plain lane's symbols do add up, so I tried that alone. On four seeds of `sat-1min` with 50 trucks it gave a C99 of 18.0
against 17.4, and a median of 6.8 against 5.2. By arithmetic, shards that added up would give about 14.

They would need the solver for bands of columns, with each release's statement as a further unknown, and every false shard would run it. A faster stream outgrows a capsule within minutes, and goes by the plain lane anyway.

For `sat-10s` they would save the anchors, proofs and repeated statements, which is a computed 14%. They would not have mended the failure with 300 KB, and a truck could keep none of a minute's unchecked shards on its disk.
