# Measuring a gateway with a million trucks

## The problem

A gateway should bring a revocation to a million trucks in 5 s on four cores. A real node takes about 5 ms to apply a small patch, so a million
would need three minutes of the other 28 cores. A process here may also open only 20,000 files. The load must be cheap, and still cost the gateway what real trucks do.
[benchmarks.md](../docs/benchmarks.md) has the method and today's figures. All figures below are measured, unless they say otherwise.

## What a truck is

| option | for | against | |
|---|---|---|---|
| Real nodes only | Nothing is imitated. | 5,000 s of processor time for each release, computed. | Kept for several machines, as `crowd`. |
| Real nodes that share their pure work, as in the simulator | The patch is applied once. | It needs the `lab` feature, which Cargo would then build into the measured program too. Their memory would fill the machine. | Not built. |
| Trucks that only acknowledge | The prototype's. | No greeting, retries or requests, so it could not show an arrival or two gateways. | Not built. |
| Light trucks with the real frames and timers, and 1% real nodes | Cheap, and the two kinds check each other. | A second copy of the truck's timers, which must follow the first. | Chosen. |

A light truck composes nothing itself. Each thread has one real node, the *witness*, which verifies each statement, symbol and capsule once. The trucks compare
their copies with that, and borrow its reports. The real nodes use the daemon's own `Link`.

Each round prints both kinds' frames, to show drift. Sent and received, for each truck:

| | light | real |
|---|---|---|
| a revocation, with a link for each of 16,000 trucks | 9 to 12, 7 to 8 | 15 to 21, 7 to 9 |
| a million arrive | 13.7, 6.1 | 17.0, 7.0 |
| a push to a million | 1.2, 1.2 | 1.2 to 1.8, the same |
| two gateways | 2.7, 2.8 | 2.2, 2.2 |

So light trucks retry somewhat less than real ones when a gateway is overloaded. With a link for each truck, at 75366222, the benchmark gave 2.2 s and 138 µs
for 16,000 trucks (114 to 140 µs in three runs). An earlier experiment with only real nodes gave 2.3 s and 122 µs.

## Keeping the load out of the figure

- The kernel drops the packets, by one nftables rule, so that daemons and brokers lose as many as light trucks. That rule is 2% of the gateway's time.
- No thread of the load sleeps on a socket, since on loopback the sender would pay for waking it. They nap for 1 ms. The brokers' clients do the same.
- Each round prints its *lag*: the longest that a thread of light trucks went without emptying its sockets. It also prints how many datagrams overflowed on each side, and the cores that the gateway used.
- Light trucks spread their keepalives over the whole period at once. A real fleet that arrived together would take hours to.
- NATS and Mosquitto get one process each, like the gateway, so they have under 20,000 clients. Only their processor time for each client is comparable.

## What went wrong

- **The real nodes were the bottleneck.** In the first runs of a million, light trucks had a revocation in 3.6 s, and real nodes in 15 s. I had guessed 1 ms for each, and blamed
  the indexing of payloads. Timing each job showed the patch's model of literals, which first studies the old list of 20 kB. The list now starts at 1 kB, a node answers
  before it patches as a daemon does, and there are 16 threads in place of 8. Together those give 5.5 s, which is still the load's limit.
- **The witness cried wolf twice.** A second node opened capsules, and was out of step whenever a release had come as symbols, or by a link first. Each new capsule is now tried on a fresh
  node that replays the releases before it.
- **The flood fell short.** Four threads reached 29 times the keepalives, not 50. The benchmark prints that rate, and counts under 49 as a miss.

## What it found in the gateway

| Found | Before | After |
|---|---|---|
| A truck passed each push on to its second gateway, and reported until it was echoed. | 10.6 s, 43 µs | 4.2 s, 16 µs |
| Threads woke every millisecond. | Task switches took 14 to 22% of the time at 100,000 trucks. | 5% |
| Junk drew answers, and sending costs several times as much as receiving. | 11.6 s at 29 times | Not known. At 50 times, the run was stopped after over a minute, before the round had reached every truck or printed its times. |

Those are single runs, and other changes landed between them. [gateway-rows.md](gateway-rows.md) has the designs.

## Why 8 µs is missed

The limit of 3.9 µs had each sender drain its own receivers. Here other cores receive, so each datagram's memory crosses between them. The `kernel` scene
therefore measures bare `sendmmsg` and `recvmmsg` in this benchmark's own conditions: 6.15 µs. A gateway moves 1.2 datagrams each way for each truck, with the repeats and
keepalives, so its limit is a computed 7.4 µs. In a profile at 100,000 trucks, 80% of its time was in the kernel, and 60% in `sendmmsg`. Its own largest costs were finding the row, at 3.5%, and the tokens' hashes, at 1.4%.

Each of these changes of a line or two was tried by itself, in turn with the shipped code, at 100,000 trucks on a busy machine. Each figure is one run's median of three rounds.

| | µs for each truck | The shipped code beside it |
|---|---|---|
| An IPv4 socket, and no source address with each datagram | 11.8, 10.5, 12.0 | 11.5, 10.6, 10.9 |
| 256 datagrams between two looks at the socket, in place of 32 | 13.4, 14.2, 12.5 | the same runs |
| 12 in place of 32 | 11.0, 9.9, 10.8 | 11.3, 10.6 |

I had expected larger batches to gain. No gain is larger than the noise, so none was kept.

Two other ways to send were then timed bare, in a throwaway C loop: 320,000 datagrams of 700 bytes, each to another address, in batches of 32. The runs were alternate, on a busy machine.

| | µs for each datagram | |
|---|---|---|
| `sendmmsg`, as shipped | 5.9, 6.2, 6.4, 6.0, 6.0 | |
| `io_uring`, with a registered socket and no completions | 6.7, 6.5, 5.8, 6.3, 5.2 | No gain. The batches had already made the call's own cost small. |
| A packet socket, with headers made by the program | 4.8, 3.9, 4.0, 3.4, 3.7 | It would bring 13.3 µs to a computed 10.8, which still misses. The gateway would need `CAP_NET_RAW`, and its own routes and neighbours, and would pass by the firewall. |

Neither was built into the gateway. AF_XDP has the packet socket's drawbacks, and was not tried.

## An ordinary day

The light trucks above followed one class, were never more than one release behind, and could fetch nothing large. So the benchmark measured only the easiest case. They were rewritten for `BENCH day`, and `BENCH million` uses them too.

| Question | Rejected | Why | Chosen |
|---|---|---|---|
| How does a light truck check bytes? | One real node for each thread, as before | Each capsule had to be tried on a twin that replayed the history, which does not scale to many classes and bursts. | Each thread verifies a statement's signature once, and compares later copies. A capsule's bytes are compared with the issuer's payload, and each symbol is hashed up to its signed root. |
| How does it fetch? | A second copy of the pacing | The two would drift apart. | The node's own `Drawer`. |
| Who adds delay and loss? | The kernel | This one has no `netem`, and a rule of nftables drops a whole segmented datagram at once. | The load, for each datagram. Real nodes reach the gateway through a thread that does the same. |
| What limits the uplink? | Only the gateway's `rate` | A gateway that broke its rate would pass. | The load also queues what the gateway sends at that rate, and drops beyond 200 ms. |

- **The real nodes limit themselves.** 10,000 of them share 16 threads. Each applies every step, and compresses the list again whenever its checkpoint moves. In a profile of a stream, PPMd's encoder and the minting of symbols led.
  They run at low priority, so that the light trucks do not wait for them, and their long background jobs are never run.
- **The flood silenced its own trucks.** Its noise is sealed with a hostile truck's word, and some began with the byte of a frame of picks. 29 trucks never got the revocation, as they had asked. The flood now leaves those out.
- **A few waking trucks were not reached in 70 s:** 7 and 2 in two runs after a restart. Both of the second run's were level, had an offer, and were waiting on their drawers. A light truck counted its first round trip from its first poll,
  so one that was let in late believed 20 s, and waited a minute for a lost ask. A real truck times each poll by its id. With that mended, three runs left none, and the last truck took 31 to 34 s. The 8 of an earlier run fit this too, but their state was not kept.
- **One capsule in a stream failed the check,** in two runs, on every thread. The real nodes activated only published bytes. [The capsule was at fault](bugs/a-gateways-capsule-could-not-be-opened.md).

## Left out

NATs, IPv6 trucks, a real network interface, trucks with a budget or of an earlier release, and a name with several addresses. The seeded tests have NATs that forget.
