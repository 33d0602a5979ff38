# Where the time goes

The main job is an urgent revocation to a million connected trucks, from four gateways with four cores each, while 8 MB goes to all of them.
There are three accounts of it: one of release 0.2.0, [one after the gateway was rebuilt](#after-the-gateway-was-rebuilt), and [one of the whole job](the-whole-job.md#the-table), with lists, two issuer machines and four gateways.

## What was run

One otherwise idle virtual machine with 32 AMD EPYC cores ran a gateway on four cores and the trucks on the other 28, over loopback with 2% loss and no added delay.
Each scene ran three times. Stamps had 8 bits in the scenes with real nodes, so their `publish` is about 0.1 s short.

**The full job was not run.** 250,000 real nodes fill the machine, and that is one gateway's share. The four gateways share nothing but the issuer, so four such machines would repeat this one.
A million trucks were run only as light trucks, which cannot fetch bulk. No larger run was made, because one gateway already misses the target fourfold or more for a cause that the run shows.

## The table

Times are seconds from the start of `publish`. Ranges are over all runs.

| | A million level trucks, 99% of them light | 250,000 level real nodes | 250,000 real nodes, 10 s into 8 MB |
|---|---|---|---|
| The limit | 1.8 | 0.6 | 0.6 |
| `publish` has returned | not timed | 0.11 to 0.15 | 0.21 to 0.30 |
| The gateway has it (for the million, the first truck) | 0.20 to 0.85 | 0.13 to 0.21 | 1.1 to 1.5 |
| Half of the trucks have it | 1.7 to 2.2 | 4.8 to 5.4 | 8.7 to 10.2 |
| 90% | 2.7 to 3.2 | 6.6 to 7.2 | 12.0 to 13.7 |
| **99%** | **3.0 to 3.4** | **7.4 to 7.9** | **22 to 40** |
| The last | 6.3 to 7.1 | 7.7 in one run; the others stopped at 99.9% | 148 to 1,276 lacked it after 72 s |
| The long tail, from 90% | 3.4 to 4.3 | 1.1 in that run | over 58 |
| Up to 90%, of the gateway's four cores: computing | 3.7 with sending, up to 99% | 0.5 to 0.6 | 1.5 to 1.6, of which the node's one thread has 0.92 to 0.97 |
| Sending and receiving, as time in the kernel | | 1.3 to 1.4 | 1.2 |
| Ready, but waiting for a core | not measured | 0.3 to 0.4 | 0.6 to 0.7 |
| On disk, as looks that found a thread there | not measured | 1 of 188 | 0 of 319 |
| Idle cores, waiting for trucks or the node's thread | 0.3 | 2.1 | 1.2 to 1.3 |
| The trucks' 28 cores in use | not measured | 27.2 to 27.6 | 27.5 to 27.7 |
| Datagrams from each truck | 1.2 | 2.6 to 2.9 | 85 to 102, in 83 s |

No truck got a wrong byte or version. Shares of cores are from each thread's counters in `/proc`.

**The limit** is 0.2 s to publish, plus the kernel's 6.4 µs for one datagram and its answer ([benchmarks](../docs/benchmarks.md)), for each truck, on four cores. The link needs less: 650 bytes to
250,000 trucks take 0.13 s at 10 Gbit/s. Bulk need not raise the limit, since a revocation can go first. The 8 MB themselves need 1,600 s of that link.

## Why the last were last

- **The million** is within twice its limit up to 99%, and the gateway is busy throughout. The tail fits trucks that lost the push and then its repeats, and waited for the next. That was not traced truck by truck.
- **The level real nodes were held back by the load,** whose cores were full while half of the gateway's were idle. Their late answers drew repeats, and up to 15,000 of them took a link in the node. This column bounds the gateway from above, and no more.
- **Beside 8 MB, the last trucks waited for the node's one thread,** which was full, and whose 16,384 links were all taken. The gateway needed 30 to 50 s to fetch the bundle itself. It sent 0.14 to 0.32 Gbit/s, and no truck
  had the bundle after 83 s. Each waiting truck asked again about once a second. Those retries also filled the load's cores, so the times up to 90% are upper bounds here too.

## What follows

The gateway is neither short of cores nor on disk. Its trucks wait for one thread, so the thing to change is how they are coordinated: serve symbols with no link and no state for a transfer,
push revocations to every guest ahead of bulk, and tell a waiting truck when to ask again. The next account needs light trucks that can fetch bulk, since real nodes cost so much that they hide the gateway.

## After the gateway was rebuilt

Symbols are now [drawn from a stock](stateless-transfers.md), and pushes are [made for each guest](pushes-from-a-chronicle.md). `BENCH day` ran one gateway's share on the same kind of machine, in a build without link-time optimisation:
240,000 light trucks, 10,000 real nodes and 20 daemons, with 2% loss and round trips of 70 to 350 ms. The four gateways were again not run together.
Times are seconds from the start of `publish`, or from the first truck's waking. The million is `BENCH million`, with no delay. It and the stream are of c0312674, and the others of 980b2501.

| | Beside 8 MB, 3 rounds | The same on 1 Gbit/s, 3 | With 300,000 junk datagrams a second, 2 | The last of 16 in 3 s, 1 | All wake behind on 1 Gbit/s, 1 | A million level trucks, 3 |
|---|---|---|---|---|---|---|
| The limit | 1.5 | 1.9 | 1.5 | 1.3 | 10.6 | 1.8 |
| Half of the light trucks | 0.7 to 0.9 | 1.1 to 1.7 | 0.9 to 1.4 | 1.0 | 6.2 | 1.8, 1.9, 4.0 |
| 90% | 1.0 to 1.1 | 1.6 to 2.2 | 1.5 to 1.9 | 1.4 | 10.3 | 3.0, 3.1, 5.5 |
| **99%** | **1.8 to 1.9** | **2.1 to 2.7** | **2.0 to 2.4** | **2.2** | **11.4** | **3.4, 3.4, 5.8** |
| The last | 6 to 10 | 6 to 7 | 6.5 | 6.4 | 42 | 8 to 14 |
| Real nodes: half, 99% | 2.2, 4.1 | 2.0, 3.2 | 2.0, 3.6 | 11, 26 | 8.2, 14.9 | 1.9, 3.5 |
| Up to 90%, of four cores: computing | 0.9 to 1.0 | 0.4 to 0.6 | 1.3 to 1.4 | 0.8 | 0.6 | 0.5 to 0.8 |
| In the kernel | 2.0 to 2.3 | 1.1 to 1.4 | 2.4 to 2.5 | 3.0 | 1.6 | 1.7 to 2.6 |
| Of both, the node's thread | 0.00 | 0.00 | 0.22 | 0.01 | 0.09 | 0.00 |
| Ready, but waiting for a core | 0.1 at most | 0.1 to 0.2 | 0.6 | 0.0 | 0.3 | 0.0 |
| Looks that found a thread on disk | 3 of 328 | 3 of 617 | 0 of 414 | 0 of 189 | 0 of 1,642 | 4 of 1,503 |
| The load's 28 cores in use | 16 to 18 | 12 to 16 | 19 to 21 | 21 | 19 | 12 to 17 |

The rest of the four cores was idle, waiting for `publish` or for the uplink. In the million's slow round every percentile was 2.3 s later, and the host took processor time from the machine during that run.

**The limits.** With 2% loss, 99% cannot be reached without repeating a push. So the limit is 0.2 s to publish, half of one pass through the trucks, a second until the repeat, and 0.1 s for it to arrive.
A pass takes 0.4 s at the kernel's 6.4 µs a truck on four cores, and 1.2 s at 1 Gbit/s. The stream has quick stamps. The second is a choice: a cellular radio can take that long to wake, and a shorter gap would make trucks pay twice.
Waking is 4,930 bytes a truck at 1 Gbit/s, and three round trips. The gateway sent 5,150. The million's limit is as above.

**Why the last were last.** The light trucks' tail fits the repeats: at 2% loss a few of 250,000 lose three pushes in a row, and the call at 4 s brings them in. That was not traced truck by truck.
The waking crowd overflowed the gateway's sockets by 267,000 datagrams, and a truck that is not let in tries ever less often. A second run had not finished after 45 s, when it was cut off.
The real nodes are set by the load. Their 16 threads apply every step for 10,000 nodes, while the gateway sends them the same frames as the light trucks. [The next section](#the-real-nodes-time) shows that.

**Not measured well.** The scene with all troubles together ran once at full size, at c0312674, with the host short of processor time and the real nodes not yet at low priority. Its 20 revocations took the light trucks 1.6 to 27 s, with a median of 6.3,
and its waves of waking trucks 10 to 41 s. With 10,000 trucks on the later code, they took 0.4 to 1.9 s, and 2 to 15 s. It needs another run at full size.

**What stands in the way.** Two thirds of the gateway's time is the kernel's, and the node's thread is idle. The repeat's second is most of a revocation's time. For bundles, the uplink is the limit.

## The real nodes' time

Real nodes needed 26 and 62 s for the last revocation of a stream, and light trucks 2. The benchmark now measures the processor time of the real nodes' threads, and of their jobs. These are single runs with 250,000 trucks in all.

| Until 99% have the revocation | The last of 16 in 3 s | The last of 50 a minute | Beside 50 kB |
|---|---|---|---|
| Light trucks | 2.0 to 2.2 s | 1.5 to 1.7 s | 2.0 to 2.2 s |
| 10,000 real nodes, or 625 to a thread | 27 s | 59 s | 4.8 s |
| One node's processor time meanwhile, and the part that is patching | 28 and 24 ms | 37 and 25 ms | 7.9 and 2.7 ms |
| That time for 625 nodes | 17 s | 23 s | 4.9 s |
| **1,000 real nodes** | **2.0 s** | **1.5 s** | **2.0 to 2.4 s** |

So the cause is the load's threads. With a tenth as many nodes on each, and the gateway's crowd as large, real nodes are as quick as light trucks. The processor time is counted only until 3 s after 99% of all trucks, and may leave out the last nodes' patches,
so the fourth row is a lower bound. A stream brings work faster than 625 nodes on a thread can do it, and the backlog is what the last revocation waits for.

A node needs 1.2 to 3 ms for each step of 400 random bytes. In a profile, most of that was the model of literals, whose table is filled afresh for each step. That is nothing beside a truck's three seconds, so I left it.
A list's steps are only appended: in the whole job, a real node spent 2 to 3.5 ms on all of them together.

I first blamed the order of the load's jobs. It ran the lowest-numbered node's first, and a node's patch after its work for neighbours. Patches now go first and in turn, and the times did not change.
