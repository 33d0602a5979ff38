# The whole job at once

## The problem

Lists, gateways and issuer machines had each been measured alone. A gateway had only been given revocations of ordinary files, from one issuer, to trucks that lacked at most one bundle.
`cargo bench -p driftcast --bench binaries -- job` now runs them together. Its first runs collapsed, and showed three faults of the product that no smaller scene had.

## The scene

| Part | What it does |
|---|---|
| Two issuer machines | They share a SeaweedFS bucket, and have default stamps. Routine changes wait 30 s, in place of five minutes |
| Three lists | They start with 1,000,000, 20,000 and 500 ids, and get six, three and one of each ten changes |
| Writers | 16 add a routine id each second. One raises an alarm every 5 s, and one alarm in four has four ids. Each uses either machine's write API |
| A mass revocation | 100,000 ids in 50 s, from second 15 on, to the longest list |
| Bundles | 8 MB for every truck at the start, and eight of 50 to 500 kB for an eighth of the fleet each |
| Four gateways | Each reads from both issuer machines |
| Trucks | 2% loss and round trips of 70 to 350 ms. A quarter name two gateways, and the rest have one name for all four. 1,000 are real nodes, which leave out the longest list, and 20 are daemons |
| The losses | At second 35, one machine acknowledges an id and is killed at once, together with a gateway. It is dismissed 10 s later |

A daemon is asked through its API until it answers "listed". A light truck or a real node lists an id once it has a version in which a lookup finds it. Each such version must be a start of the gateway's last file, by its hash.
Every acknowledged id must be in the issuer's export.

**A million trucks do not fit on 32 cores.** Four gateways and the issuer leave 12 to the load, which needs about 10 µs for each datagram. It fell 11 to 12 s behind, and its own sockets dropped 14 to 17 million datagrams.
So the benchmark has 500,000 trucks and gateways with two cores, which is the same work for each core. The uplinks have 1.25 Gbit/s, or a quarter of a truck's share in the target, because the load must check every symbol.

## The table

These are seconds from each acknowledgement, as the median and the worst of a period's ids. They are of one run of 02790b0b, built without link-time optimisation, on an otherwise idle machine.
The first five rows leave out the *stranded* trucks, whose one name had led them to the lost gateway. Those are 19% of the fleet.

| | 6 ids before the losses | The id of the lost machine | 12 ids afterwards, on three gateways |
|---|---|---|---|
| The limit | 1.6 | 4.6 | 1.6 |
| The first truck | 1.4, 2.4 | 5.3 | 0.7, 1.5 |
| Half of the light trucks | 1.8, 2.8 | 5.9 | 1.6, 2.9 |
| 90% | 2.2, 3.2 | 6.2 | 2.4, 3.9 |
| **99%** | **2.7, 3.7** | **6.9** | **2.8, 4.3** |
| The last | 6.1, 8.2 | 54 | 36, 42 |
| 99% of the real nodes | 3.1, 3.2 | 6.4 | 2.9, 4.1 |
| All daemons | 2.3, 3.2 | 6.4 | 2.5, 4.2 |
| 99% of the stranded trucks | 3.0, 3.9 | 52 | 35, 41 |
| The target | 5 | 10, and a keepalive more if stranded | 5 |

| Up to 90%, which was 31 s of the run | Cores |
|---|---|
| A gateway's two: computing, and in the kernel | 0.5 and 1.1 |
| Of both, the node's thread | 0.01 |
| Ready, but waiting for a core | 0.2 |
| Looks that found a thread on disk | 1 of 295 |
| The issuer machine that stays, of four that it shares with the other and the bucket | 1.4 |
| The load, of 20 | 11.6 |

Half of the 2,470 acknowledgements took 15 ms, 99% took 69, and the slowest 139. No acknowledged id was lost, and no truck got a wrong byte. A gateway's memory peaked at 90 MB.
The fleet went 28 s without a confirmation. That is from the last heartbeat before the loss until the first after the dismissal, and it lasts for as long as nobody dismisses the dead machine.

The same run of e775a036 gave 99% of 2.1 and 2.7 s before the losses, 5.4 s at them, and 3.6 and 4.7 s afterwards. Its real nodes' worst was 4.4 s, and its slowest daemon took 5.4 s once.
Its gateways were 90% busy, so two cores hold no more trucks than this after a loss.

A smaller run had 250,000 trucks and uplinks of 2.5 Gbit/s, which is a truck's share in the target. Its 99% were 1.8 and 2.4 s before the losses, 4.9 s at them, and 1.9 and 4.0 s afterwards.

**The limit** is 0.2 s to sign, half of one pass through the trucks, a second until a lost push is repeated, and 0.1 s for that to arrive. A pass takes 0.5 s at the kernel's 6.4 µs for each of 156,000 rows on two cores.
A machine leaves another's change alone for 3 s, which the lost id must add.

**Where the time goes.** The first truck had each id within 0.1 s of the gateway, so the first row is the issuer's. That is 0.2 to 2.4 s, and varies most: each release needs a stamp, and ids that follow closely wait a second and share one.
From there to 99% is 1.3 to 3.0 s. It is longest when several lists change within a second, since a truck is pushed to once a second, and each pass then follows the last at once.

**Why the last were last.** Before the losses, the tail fits trucks that lost three pushes in a row. Afterwards it fits the few that had moved to the doomed gateway after losing two polls, and were then stranded too. Neither was traced truck by truck.
A stranded light truck notices at its next keepalive. A real one that is waiting for a bundle also polls when an ask goes unanswered.

**Bulk did not finish, and could not.** The mass revocation is 1.6 MB for each truck. The smaller run carried 5.0 Gbit/s of useful symbols, on uplinks of 10 and then 7.5, and 0.6% of the trucks had it 36 s after its end.
At that rate all would have it after a computed 11 minutes, against a target of 10. With all four gateways and no stream of other releases, the uplinks allow a computed 7 minutes. Neither was run to its end.

## What it found

| Fault | Before | After |
|---|---|---|
| [A waiting truck asked for each payload in turn](#one-wait-for-all-like-transfers) | 125 datagrams from each light truck in 100 s | 75, of which 31 are asks |
| [A truck that relays nothing lacked other classes for good](bugs/a-truck-that-relays-nothing-lacked-other-classes.md) | 193 reports and the like from each real node, and a link at each gateway | 19 |
| [Some capsules could not be opened](bugs/a-gateways-capsule-could-not-be-opened.md) | 2 of 41 in a stream | none |

The first two were counted in single runs of 16,000 to 40,000 trucks. The run before the first had twice the uplink for each truck. Light trucks could not have shown the second. It showed because the benchmark counts each kind of datagram for both kinds of truck.

### One wait for all like transfers

A gateway lets a guest in for a kind of transfer, but its wait held for only one payload. A truck here lacks up to eight: two bundles, and the segments of three lists. It asked for each in turn, and each new release started its pauses afresh.
With a million trucks the gateways were then 93% busy, and sent 0.1 Gbit/s of useful symbols. The load was overloaded too, so that figure is not the gateways' alone.

A wait now says whether the gateway is busy, and then holds for every payload of that kind. A guest doubles its least pause for each such wait, from 0.25 s to 30. The gateway's longest pause went from 20 s to 50.
The three went in together. I did not make every wait hold for its kind, since a payload that the gateway is still fetching would then stop the others.

It first held only for what is not urgent. Extending it to urgent transfers helped a crowd that wakes behind after a restart: waits fell from 14 a truck to 10, the gateway's time for each from 304 µs to 244, and 99% from 25.7 s to 21.7.

### A share beside a stream

Only short revocations could pass an urgent push. So a stream that filled the uplink stopped every other transfer, and [an urgent 200 kB never came](bugs/a-stream-of-revocations-stopped-other-transfers.md).

| Option | Why not |
|---|---|
| Pushes go first for five seconds, and then share | A stream with tiny gaps starts that time afresh, and leaves bundles only the gaps |
| A share of the turns | A turn of symbols can be four times a turn of pushes, so a sixteenth of the turns is a fifth of the bytes |
| **A share of the bytes:** half for urgent transfers, and a sixteenth for the others | Chosen. It costs a revocation beside bundles a computed 0.1 s at 1 Gbit/s |

Those that lost were weighed on paper.

## The question for more machines

Do four gateways with four cores and 10 Gbit/s each keep these times with a million trucks, and do a mass revocation and 8 MB then finish in 10 and 60 minutes? This machine leaves four things open:

- Whether a gateway's four threads scale as its two do while it serves 10 Gbit/s of asks and a stream together.
- What a real interface costs beside loopback.
- Whether real nodes behave as light trucks do over a whole download.
- What trucks with one name cost when they have waited a minute, and try its other addresses. Neither kind of truck does that here.

It needs four machines for the gateways, one for the issuers, and about 24 with eight cores for `crowd`, as in [the run of a million real nodes](a-million-real-nodes.md). The benchmark's own load runs only on one machine,
and `crowd` has no option for a truck's classes yet. One machine with 64 cores would answer the first point, with `DRIFTCAST_TRUCKS=1000000 DRIFTCAST_GATEWAY_CORES=4 DRIFTCAST_MBIT=2500`.

[A later run](the-whole-job-at-full-size.md) had a million real nodes, on a network that could answer only the last two points.
