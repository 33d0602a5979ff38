# The survey's slow fleets

Figures are measured, in simulated seconds. Commit `fab385f9`, "Try sixteen rules for the survey's slow fleets, each behind a letter",
has the trials. The variable `X` names those that are on.

## The problem

The target was 90% of surveyed fleets near their limit. A run from seed 50000 was stopped after 214 fleets. None broke a promise, and
144 were near: roads 26 of 43, convoys 31 of 44, yards 31 of 41, sensors 22 of 44 and beams 34 of 42. Traces of about twenty slow
fleets showed many causes, and none that dominated. **The target is still missed.**

## The options

Each row is one rule alone. The seeds are quick ones, with more than their share of slow fleets, and they include those that were traced.
The last two columns are geometric means of the change in the urgent C99 and in the worst ordinary ratio, each first raised to 1.

| Letter | Rule | Fleets | Near, before and after | Urgent | Ordinary |
|---|---|---|---|---|---|
| `w` | A device on the mains ends each lull with its digest, so a sensor that wakes hears it | 77 of sensors | 42, 49 | 0.91 | 0.96 |
| `c` | A lone source offers an ordinary release at once, and starts its share afresh | the same | 42, 44 | 0.99 | 0.89 |
| `s` | A device on a battery repeats no statement that another has sent | the same | 42, 44 | 0.99 | 1.00 |
| `g` | The first requests for a patch ignore the chatter | the same | 42, 43 | 0.97 | 0.99 |
| `D` | A payload wears more slowly on a slow radio | the same | 42, 42 | 0.97 | 1.01 |
| `t` | A device has a larger share of a quiet link | the same | 42, 42 | 0.99 | 0.97 |
| `n` | A sender that drips suppresses no volunteer | the same | 42, 40 | 1.00 | 1.00 |
| `u` | A duty cycle's pause after a longer frame does not count as collisions | 7 with a duty cycle | 2, 5 | 0.93 | 0.27 |
| `k` | In a pair, repeats end once the neighbour shows the release | the same | 2, 4 | 0.96 | 0.57 |
| `v` | Bulk leaves the air to a patch that its sender waits for | 56 without sensors | 38, 40 | 1.00 | 0.94 |
| `a` | Arriving bulk does not displace a patch that the device serves | the same | 38, 38 | 1.04 | 0.95 |

Rule `b` let every holder's first offer ignore the chatter. It took the mean of `sleepy-sensors` on seeds 1 to 4 from 20.8 to 24.7.
Rules `d`, `e`, `f` and `r` were not surveyed alone.

## What failed

`rush-hour`'s bulk has a ceiling of 220. With `u`, `v`, `c` and `w`, seed 1 took 232. Without `c`, seed 3 took 309. I blamed `v`, removed
it, and kept `c` and `w` to slow radios. Seed 3 then took 319, so that guess was wrong, and `v` may be harmless.

The cause was `u`, which alone took seed 3 from 173 to 290. I had cleared it because a change to it left seed 1 the same. It probably
takes a crowd's long waits for a duty cycle, and so hides real collisions; that was not traced. Without it, seeds 1 to 3 take 188, 203 and 163.
The fault that `u` addressed is real. A duty cycle that the operator states would need no guess.

## What was kept

Rule `w` stays, and so does the offer of `c` for payloads that are not bulk. Both apply only to a slow radio without a budget.
Rule `u` is commit `c85661a9`, "Do not take a duty cycle's pause after a longer frame for collisions", and was taken back.

On 48 fleets of sensors from seed 60003, which nothing was tuned on, those two rules and `u` took the number near from 13 to 15. The
urgent C99 changed by 0.97, and the ordinary ratio by 0.95. That is within chance, and far less than on the tuned seeds. Three fleets that
were slow to simulate were left out. `sleepy-sensors` kept its mean of 19.9 on seeds 1 to 5. Its worst went from 23.7 to 21.7, against a target of 15.

## What is left

- A radio with a duty cycle takes its own pauses for collisions, and then holds back its answers for seconds.
- A neighbour's bulk drowns a patch from a holder that this neighbour cannot hear.
- A liar that drips genuine symbols under the lowest label keeps honest holders from volunteering.
- A sensor that wakes needs several exchanges for each class, and many holders repeat each statement.
- A crowd that arrives at once in a wide yard collides for several seconds.
