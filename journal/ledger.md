# One ledger for a budget

## The problem

A budget had four buckets, a locked part of the reserve, a limit and a trickle for probes, and [advances](advances.md). An advance filled a bucket when the meter saw that the device
lacked something. Each need that it could not see was a bug: a change that came too fast, the 1% that a crash forfeits, and [a long chain of roots](bugs/old-roots-spend-a-metered-trucks-reserve.md).
Each got a trigger of its own. Probes could be paid from three buckets, and an echo from four, by what the frame before it had earned.

The aim was one ledger in a strict order, with less code: the device's own revocations, then its polls, then the rest.

## Options

Only the last two were built.

| Design | Why not |
|---|---|
| One balance, with a floor for each rank | A run of revocations takes it below the polls' floor. At 1 MB that is a computed hour without a poll, so the next revocation is not found. |
| The last 24 hours alone, with a ceiling for each rank | A rank that has used its ceiling at once has nothing for a day. A stranger can cause that for handshakes and for old revocations. |
| Every refill paid from the last 24 hours, with no fixed sum of depths and refill | It is the shortest. But a beam that is always busy reaches the ceiling after a computed 21 hours, and is then silent for four. |
| The old buckets, with an overdraft in place of advances | It kept the lock, the trickle and the earned echoes, and ended one bug of three. |
| A table of ranks, each with one claim, and an overdraft (chosen) | See the costs. |

So a pure order cannot work. Whatever a peer can cause without end needs a bound on its rate, and a rate that can be saved up is a claim. What can go are the rules between the claims.

## The design

| Rank | Claim | First share of the refill |
|---|---|---|
| The device's own revocations, on an uplink | 3.5% | 30% |
| Polls and handshakes | 1% | 33% |
| Probes of a silent peer | 1.5% | 30% |
| Any urgent data | 3.5%, or 7% if the first rank has none | 10% |
| New revocations, which each open half | 7% | 10% |
| The rest | 15% | What is left |

The refill is 68.5% of the budget a day, and one loop shares it out in that order. The *room* is what the fullest 24 hours leave after the higher claims and 35% of the refill. It may be spent as a debt of the last rank:

- A link that fetches may spend it on all short traffic, and on its own revocation if that is enough to finish it. The meter no longer guesses what the device needs.
- A link that serves, or a radio, may spend it on new revocations until the last 24 hours have carried half of the budget.
- A link that does both counts as serving once it has sent 7.5% of the budget more than it has received.
- A beam may not, since its repeats would take it all.

After an overdraft the higher claims are sure of only 20% of the refill. The other 15% is theirs at once, at their full pace, and the first rank has it at 1% of the budget in ten minutes.
So a burst of revocations that spends everything leaves a small one in every ten minutes of the next three hours. No design can keep that up: 3.5 kB in ten minutes is half of 1 MB a day.

A file of 0.2.0 opens as it is. What 0.2.0 had advanced becomes a debt, and what it had locked is the first rank's claim.

## What each change gains

| Change | Test | Before | After |
|---|---|---|---|
| The overdraft for new revocations | `spent_gateways_finish_no_revocation` | Not in ten minutes | At once |
| The same on radios | `contacts_of_two_seconds_...` | Two of eight seeds missed, and six of 36 in a like story | One of 24 |
| The first rank's pace | `spent_truck_is_late_for_a_small_revocation` | Not in ten minutes | About two minutes |
| The probes' own claim, which also pays for checks of a mirror | `spent_truck_stays_with_a_stale_mirror` | Not in ten minutes | Under eight minutes |

The aim of less code than 0.2.0 was missed. Without its tests the meter had 902 lines in 0.2.0, then 960, and has about 945 now. With the links' rules those are 1,697, 1,804 and about 1,780.
Since 0.2.0 it has gained witnesses for time, haste and the warning of a small budget. `busy-cell` is met on its five seeds. `patchy-cell` has a C99 of 7.8, 10.4, 8.1, 8.4 and 10.2 s, so two seeds miss its 10 s.

## What failed

| First try | How it showed | Mend |
|---|---|---|
| The room left only the claims' own overdrawn frames | Two gateways' pushes took a budget of 20,000 bytes to 20,151 | Three more frames are left |
| Failed polls of a mirror were short traffic | Login pages took the room, and after 109 minutes no poll went for ten | They are paced like long payloads |
| The room was open to a new revocation for as long as its share lasted | By reasoning, a guest that keeps asking leaves routine data nothing, for ever | The ceiling of half. A test now gives routine data over 20% of each day beside such a guest |
| The last 3% of the room was kept for the first rank | Two gateways answered one request each, and 35 kB came that nothing had allowed. The late truck was still late | 15% of the refill, which is 10% of the budget |
| The probes' claim was 2%, and had an overdrawn frame of its own | 100 kB a day lost 5% of its refill, and carried 23.6 of a bundle's 25 kB in a day | 1.5%, and one frame for polls and probes. Small budgets also resume at 5% and not 3.75%, since each resumption costs 1.6 kB |
| Every wire that was no uplink stopped overdrawing once it served | The simulator's gateways have a budget for each truck, so `busy-cell` missed five releases | Only a link with a fixed port and a `peer` has that rule |
| What such a link had served was not saved | Five crashes let a holder give 47% of its budget | It is saved |
| What came beyond the allowance counted against the first rank's pace | [The late truck was late in 2 of 20 runs](bugs/second-gateways-copies-kept-a-revocation-out.md) | It does not count there |
| Every probe could overdraw its claim by a frame, so that sequels needed no name | By reasoning, quick polls then put the next probe off by six minutes | Only sequels may |

## Costs

- Small changes have 59% of the budget at once, where advances gave them 63%.
- A unit that has served its guests has only 15% at once for its own small changes, until it has received as much again.
- A guest that keeps asking for new revocations can delay a gateway's routine data by a computed 18 hours.

## A second reading

A model that wrote none of this read the rule that bytes beyond the allowance do not count against the first rank's pace, and ran nothing new for it. It looked for a loop in which each copy makes room for the next.
There is none: an unpaid byte takes as much room as it gives back, and the first rank's own bytes still use the room up. So only the copies themselves pass the budget, which the known issues say.

## What is left

- [A guest's junk](bugs/guests-junk-leaves-a-debt.md) is still a debt. Dropping such a guest would pass the script, but it need only echo another cookie.
- [Login pages](bugs/hours-of-login-pages-spend-a-budgets-polls.md) that cost over a 144th of the budget each still cannot be polled every ten minutes.
- The links' rations, pursuits and orders are unchanged. They exist because a link can hold back, and it still can.
