# One meter for each link

## The problem

A link had two budgets with different rules: a token bucket in the core, and a 24-hour ledger in the daemon. The
reserve was only a level in the bucket, and a full ledger stopped everything. Seven reproductions on the real binary each
kept a revocation out: idle traffic, overheard frames, a boot at 1970, six honest trucks, one stranger's junk, one large
answer, and any beam. The ledger also synced twice on the node's thread for each 1% spent.

## Options

| design | sustained share | why not |
|---|---|---|
| The ledger alone, with ordinary traffic stopping at 80% | 100% | Not paced: a beam spends its day in 11 hours and is then silent. With a bucket on top it still goes silent, for about 6 hours. |
| One bucket, urgent traffic may go below a floor | 75% | Received junk and restarts push the level through the floor. Endless urgent repeats take the whole refill, so ordinary classes starve. |
| Separate buckets that share one refill (chosen) | 70% | Gives up 30% of a budget that is always in use. |

The first two were reasoned through and not built. The third needs six numbers on disk, where the ledger had up to 100.

## What each bucket is for

- **Reserve.** The issue's own demand. It is not enough: a beam repeats the last revocation for ever, and a stranger can
  ask for it for ever. Both are verified urgent data.
- **Sealed.** So half of a second reserve opens only when a new urgent release has been verified, which no stranger can
  cause. With urgent traffic draining the meter every minute for 99 hours, each hourly revocation still found over 2 kB
  of a 1 MB budget.
- **Upkeep.** A truck that the gateway has forgotten needs a challenge before any urgent data can reach it. When upkeep is
  low, answers are rationed by host, so one flooding host takes an eighth of its refill.
- **General.** The only one that can be deep in debt. Received junk and the 1% that a crash forfeits both land here.

## One share

The sealed bucket had two shares. The newest revocation's stayed in it, and those before were poured into the reserve, where they lapsed. A full reserve had no room for
that, so the earlier of two revocations got nothing. Now one share stays in the sealed bucket, for all the revocations of a day, until it is spent. Pouring and lapsing are gone.
The second share also kept a beam from spending, on one revocation, what another needed whose payload had yet to come. The beam's claims now do that.

Fewer buckets were reasoned through and not built. Each of the four bounds something that a stranger can cause without end: junk, handshakes, and requests for an old
revocation. With two buckets, each needs a counter of its own inside them, which is the same four numbers. So the meter is no shorter: 510 lines in three files, where it had 506 in one.

## Time

Uptime refills the meter. The time for which the daemon was stopped is the wall clock's lead over the saved time, whenever
it shows, until the clock is trusted. The saved time never moves back on an untrusted clock, so a clock that is wrong at
each boot and then set earns nothing. A format 1 ledger is replayed through the bucket.

## Results

| case | before | after |
|---|---|---|
| A truck with 200 kB a day is offered 8 MB | over the budget, and no revocation in 45 s | 31 kB carried, revocation in 0.1 s |
| The same, with the new meter and the old relay | | 826 kB: the meter alone is not enough, since a request must fit the allowance |
| 14 trucks fetch 300 kB from a gateway with 2 MB | reserve spent | 1.69 MB left, and a 50 kB revocation arrives |

## Wrong guesses

- The checker's claim that a budget never rises between two reads had to allow for the steady refill. It then caught
  status reporting a level from before a pause of the process.
- A beam whose symbols were not ready repeated its statement at the link's rate, and spent the whole reserve in 11 ms. The
  carousel now rests between bare statements.
