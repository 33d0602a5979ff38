# The newest revocation first, on a slow radio

In `sleepy-sensors`, five revocations of 1.2 KB come within 20 s over 19.2 kbit/s. Figures are measured C99s in simulated seconds. One seed varies by about 3 s with any
change of timing, so a difference of 1 or 2 s between these means shows little. Commit `2e96cf15`, "Try capsules, salvos and shorter deadlines on a radio", has the trials.

## The problem

I expected a full channel. While the revocations came, the gate heard nothing for up to 40% of the time. It was the only holder, and its pushes had used up its share for answers.
So it could neither offer symbols nor announce the next release. Meanwhile it went on sending what it owed of the release before.

## The options

| Trial | Seeds | Mean | Worst |
|---|---|---|---|
| Before | 1 to 12 | 23.6 | 28.9 |
| A lone source offers a fresh revocation at once, forgets what it owed of the last, and starts its share afresh | 1 to 6 | 17.3 | 18.8 |
| The same without the offer at once | 1 to 6 | 36.1 | 83.3 |
| The same without forgetting | 1 to 6 | 19.3 | 21.8 |
| The same without the fresh share | 1 to 6 | 17.3 | 18.8 |
| All three, and a *salvo* of twice the shards that the last step needs | 1 to 4 | 22.2 | 26.3 |
| All three, and a listener holds symbols until their statement comes | 1 to 6 | 19.5 | 25.7 |
| All three, and no other statements while a revocation is wanted | 1 to 6 | 19.2 | 27.4 |
| All three, and half as many anchors | 1 to 6 | 19.4 | 23.5 |
| All three, and no older release is offered while symbols come | 1 to 6 | 18.1 | 22.7 |

A salvo brought each release in under 2 s to most sensors that were awake and current. The slowest have just woken, though, and shards do not add up with the symbols that they need.

The 17.3 was partly luck. Dealt afresh, the first two rules gave 21.4 on seeds 1 to 8, and 22.9 once waiting sensors also gave way with their older release. Traces showed sensors asking for
seconds for a payload that the gate no longer had, while repeats of its statement used up the gate's share. Forgetting those repeats, with the fresh share, gave **18.6, and 21.5 at worst**.
A source's share of a quarter in place of a tenth gave 19.6.

## What is left

That misses the target of 15. Statements still take a fifth of the air, since each needs two frames and all holders answer. A sensor that wakes needs up to 3 s for the statement, and about 9 s for 6 KB.
