# Hidden senders, and bulk across a wide yard

All times are simulated seconds. Trial figures are from `bf8ba29c` ("Try pacing, given turns, bowing and ranked labels for hidden
senders") and the builds around it, in which each change has a switch. They ran the cases with stamps of 8 bits, to save time.

## The limit

One hop takes 3.7 s for the 1 MB of `platoon` and `big-yard`. For the 6 MB of `stacks` it takes 22 s in theory, and 30 s as measured:
ordinary symbols get 7/8 of the air, and hidden askers' requests spoil a tenth of them. A model with no overhead gives these
times, in hops, on seeds 1 to 5. They are computed.

| Who sends | `platoon` | `big-yard` | `stacks` |
|---|---|---|---|
| Any holder, until every asker has one | 2 to 3 | 2.5 to 3.8 | 9 to 10 |
| The same, those with most askers first, and none that is not needed | 2 to 3 | 2.1 to 3.3 | 6 |
| Those with most askers first, and no two that share an asker | 2 | 2 to 3 | 6 |

So a hop at a time, `stacks` needs about 180 s without liars. Its target of 140 s needs a pipeline.

## Where the air went

I logged every frame, and worked out from the map who could have received it.

- **Twins.** Up to four hidden holders had the same label, and one request set them all going. A holder avoided only the labels that it heard.
- **Unfairness.** In `big-yard` an asker had clear air for 35% of the time on average, which would do for 10 s. But some had all of it
  and the rest none, so each 4 s served half of those who were left.
- **Short hops.** The next sender in `stacks` was picked by chance, and one reached 4 of the 18 trucks at the front. The holders at the edge
  could not hear those trucks above the stream.
- **Guessed requests.** An advert that lacked a revocation drew the end of its patch. With liars' adverts, holders sent 155 frames of it a second.

## What each change gains

Figures are means of six seeds, or of two for `stacks`. Percentages come from regressions over 80 to 160 runs with random switches, and
their standard error is 1 to 2.4 points.

| Change | Case | Before | After |
|---|---|---|---|
| Avoid labels that requests name | `big-yard`; `platoon` | 26.9; 13.4 | 22.3; 12.6 |
| A jammed asker makes senders pause | `big-yard`; `platoon` | 19.9; 14.4 | 16.3; 11.6 |
| It allows for the pauses before it counts a stall | `big-yard`; `platoon` | | -10%; -3% |
| It calls for no more senders | `big-yard` | | -6% in one screening, and none in another |
| No overdue probes in the pauses | `big-yard`; `platoon` | | -5%; -3% |
| Those with few needy neighbours volunteer later | `stacks` without liars | 303 | 232 |
| Ranked labels and challenges | the same, three seeds | about 240 | 216 |
| No guessed requests | `stacks`, three seeds, in a build that saw jams too readily | 874 | 586 |

Guessed requests were worth something: without them `muzzle` went from 0.62 to 1.08 s on seeds 2 to 6, and `pass-patch` from 0.32 to 0.34 s on seed 1.
With capsules in answers, `muzzle` takes 0.22 to 0.73 s on seeds 1 to 3.

## What a liar gains

A sender cannot tell a jam from a lie, and nor can its own askers. So a jam takes away only the burst, and leaves the floor of a worn
payload. The `HECKLER` script claims jams and poses as a needy crowd. It makes 1 MB take 2.0 times as long, and 140 KB no longer. A greedy
liar could already wear a payload down to that floor, but needed three passes for it. Made-up neighbours spoil the ranks, and with over 128
there are none.

## Options that lost

| Option | `big-yard`; `platoon` | Why it lost |
|---|---|---|
| A sender stops while any request prefers a lower label | 21.1; 11.8, or with ranked labels 16.7; 10.2 | One forged request silences a holder |
| The asker says how long the present turn will last, as 802.11's clear-to-send does | 15.1; 12.9, against 15.9; 12.2 without | Requests are too rare to bring the senders into step |
| A floor of 0.3 in a jam | -7%; +4% | It weakens what the floor promises |
| Askers follow each other's choice; short probes or longer backoffs after a jam | within 4% either way | No steady gain |
| An idle sender gives up its label | -3%; -2% | Too little for another timer |
| Any wait for two unheard frames is a jam | 14.7; 12.1 | Hidden liars' short frames set it off, and `stacks` went from 404 to 874 s |

## Faults that the tests found

- A unit among 16 to 32 hidden holders missed its ten minutes. That ended when idle senders kept their labels again, and a sender with
  one neighbour stopped pausing.
- Drawing the new flag dealt the property tests afresh. They then found a liar that the asker does not hear, with genuine symbols in half
  of the air. It met the floor, and put off the end of each hole as fast as time passed. `LONGEST_HOLES` bounds that.

## The last blocks at a busy gate

With all of the above, the ordinary release of `busy-gate` took 38.9 s on seed 3, over its ceiling of 37. That was chance, but it showed a thin
margin. In a trace, trucks heard 3,800 to 4,600 frames for a payload of 4 MB, since they waited for their last block's turn. Now the block
that an asker past half-way lacks most may have its next turn early.

| Seeds 1 to 12 | Mean | Worst |
|---|---|---|
| Before this work | 32.7 | 36.5 |
| With it | 32.9 | 38.9 |
| And with bounded holes for a device that is sending too, which lost | 33.6 | 41.7 |
| **And with the early turn** | **30.4** | 36.6 |

## Not done

- **A pipeline.** A partial holder cannot make fresh symbols, so among 20 listeners at 20% loss it would send each about three times.
  It would have to mint from finished blocks, which would have to come in order. Five blocks over six hops would then take about 110 s (computed).
  It was [tried later, and lost](pipeline.md).
- **Liars still make `stacks` take over half as long again.** `greedy`, `impersonate` and `echo` each add about 50% alone, with 2 MB. They keep
  senders going behind the front, and wear the payload out.
- **`Stream::defer` and `Governor::displaced` stay.** Without them, and with guessed requests, the ordinary releases of `busy-gate` and
  `pestered-gate` took 36.8 and 63.7 s on seed 1, against 33.7 and 57.6. That may be chance, but the first has a ceiling of 37.
