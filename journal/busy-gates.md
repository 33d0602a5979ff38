# Bulk at a busy gate

`busy-gate`, `pestered-gate` and `rush-hour` each limit the slowest truck's time for a routine bundle, and each sat within chance of its limit. Any change to a radio's bytes redraws every run,
so the gate failed for changes that had nothing to do with it. Smaller patches for sorted ids took seed 1 of `pestered-gate` to 64 s, against a limit of 60. We looked for real time to save.

## Where the time went

These come from traces of the slowest trucks.

- **`pestered-gate`.** The first three trucks are always the slowest, since the liar has worn the bundle out before they come. Each new truck also serves the liar a fresh burst of the revocation list.
  While the holder gave way to that burst, the second truck's request went open, and the first truck began to forward its own half of the bundle. The holder then stayed shut out for 3 to 5 s. That happened twice in the slow run.
- **`busy-gate`.** A truck that is nearly done draws the sender to its last blocks. So the next truck fills those first, and later gets only a part of the air for the blocks that it still lacks. The slowest spent its last 8 s on one block of four.
- **All three** run at the ceiling once their bundle is worn.

## What each change gains

The figures are the routine bundle's C99 in simulated seconds.

| Change | Case and seeds | Before | After | Verdict |
|---|---|---|---|---|
| A forwarder gives way for one patience while it waits itself | `pestered-gate`, 1 to 8 | mean 52.3 | 54.8 | No gain. A patience is 2 s here |
| No forwarding at all | the same, 1 to 4 | 54.9 | 49.9 | Shows the bound. Lines need forwarding |
| **No forwarding for two patiences after a neighbour has named a whole holder** | the same, 1 to 12 | 51.8, worst 64 | 48.5, worst 52 | Kept |
| A small payload wears out after 0.7 s, and not 1.5 | the same, 1 to 4 | 54.9 | 46.7 | Not kept, since honest trucks in a row would wear out a revocation |
| Overheard symbols wear a payload four times as fast | the same, 1 to 4 | 54.9 | 51.5 | Not kept. The median truck went from 28 to 32 |
| **A favoured block may be two turns early, and not one** | `busy-gate`, 1 to 8 | 30.9, worst 35.6 | 30.1, worst 31.2 | Kept. Four and eight turns also gave 30.1, so the mean's gain may be chance |
| **Windows take 60% of the time, and not 55%** | `pestered-gate`, 1 to 4 | 54.9 | 47.1 | Kept. The holes are as long as before |

With only the first two of the kept changes, `rush-hour` missed its ceiling of 220 on seeds 1 and 3, with 248 and 231. With all three, seeds 1 to 3 gave 201, 180 and 205.
The holes are for hidden trucks, so we checked those cases: `yard-edge` had 2.0 to 2.5 s, against 2.1 to 2.5, and `thin-door` 0.26 to 0.39, against 0.24 to 0.35.

The wider windows also redrew `a_liar_that_drips_symbols_...`, and one of its four seeds took 11 s, where it allows 10. On 40 seeds that happened once before the change and twice after it.
Each lost open request cost the truck a whole patience, so an urgent transfer now waits only half of one. The worst of those 40 seeds then takes 9 s, where it took 13.

## What is left

We chose these changes while looking at the gate's own seeds, so part of their passing is chance, and `rush-hour` still varies by more than its margin.
A sender that always served first the blocks that every asker lacks would waste nothing at `busy-gate`. A liar could then name one block for ever, so it needs a bound that we did not design.
