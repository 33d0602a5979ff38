# Made-up equals took the only source's share of answers

Seed: `driftcast-lab explore --seed 5274`, while the issuer's first adverts were six bytes longer.

- **Found by** the explorer, when that change of length moved the timing. The bug is in 0.2.0 too.
- **How it showed.** Three trucks at 4 kbit/s, beside three liars, needed six roots and five releases from the issuer. After its first
  advert, the issuer sent one statement in 31 s, and the trucks missed the ten minutes.
- **Cause.** A source with at most four *equals*, which can give all that it can, has a tenth of the air for answers. One with more has
  an ordinary device's share, which a flood cuts to one answer in 30 s. Equals were counted from adverts alone, so a liar
  made hundreds by repeating the issuer's advert under new nonces.
- **Fix.** Equals must also be heard to answer. If a source owes something pressing for 30 s without a break, and others give at most four
  of its answers in that time, it counts as alone. Every real equal gets a turn within 30 s. A fifth answer restores the count.
- **Numbers.** The table gives the seconds until all three trucks had both classes, over 24 other seeds of the same scenario.

  | Program | Median | Worst that finished | Missed the 600 s |
  |---|---|---|---|
  | 0.2.0 | 446 | 527 | 1 |
  | Before the fix | 448 | 569 | 1 |
  | Watching for 120 s | 431 | 565 | 1 |
  | **Watching for 30 s** | 236 | 305 | 0 |

- **What failed.** In 120 s the three trucks, which answer the liar too, gave more than four answers. The first guess was the backoff
  after repeated answers, but a trace showed that it never held the issuer.
- **Test.** `made_up_equals_do_not_take_the_only_sources_share_of_answers`, which fails without the fix.
- **Left.** Five answers in 30 s keep the made-up equals counted, whether a liar replays them or a larger crowd gives them. This was
  reasoned and not simulated.
