# A gateway keeps no state for a transfer

## The problem

Each truck that fetched anything needed a link in the gateway's node, and all links share one thread. With 20,000 real nodes an 8 MB bundle went out at 0.2 Gbit/s, and a revocation
beside it took 18 to 44 s in place of 2. A link cost 9 kB and 368 to 565 µs of that thread, and at most 16,384 were open at once. nginx with TLS sent 8 to 16 Gbit/s on the same four cores.

## The design

A rateless code needs no transfer: any fresh symbol is as good as another. So the truck names leaves, and whichever thread gets the ask answers it from one stock.
[The specification](../docs/drawing.md) has the frames. [Pacing a drawer](pacing-a-drawer.md) has the truck's side.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who picks the leaves | The truck, from the first `K + 32` of each block. Nothing comes twice, lost leaves are simply asked for again, and the stock is about a sixth larger than the payload | The gateway, at random: a stock of that size would repeat itself, and a larger one costs memory and minting |
| Frames | Made for each batch, so they fit any `mtu`, and proofs stop at what the truck trusts | Ready-made frames need no copy, but each needs a whole proof of up to 20 nodes, and one stock for each frame size. Not built |
| Where the truck's side lives | In the node's wire, as a part of the relay's. Budgets, classes, seals and failover then apply unchanged, and the driver changed by ten lines | In the UDP driver, as the mirror's reader is. It would have needed its own copy of those rules |
| How a truck learns of it | A 3-byte offer in the answer to its greeting, or in answer to a report that ends with a 3-byte mark | A bit in each keepalive's reply: there is none left, and a byte would raise the idle bill |
| When it is offered | From 100 guests on | Always. Links pass on a payload that is still arriving, and few guests can all have one. The ordinary wire must stay for 0.2.0 and named peers in any case |
| Sharing | Self-clocked fair queueing by guest, with a weight of 1, 2, 4 or 16 for long, brief, urgent, and urgent and brief | A queue for each class with strict priority: one liar could claim urgency for any payload of a class that ever had a revocation, and take nearly all |
| Overload | A newcomer is let in while no first ask of its class has waited 10 ms. Others are given times at 1.25 times the desk's rate | Appointments that reserve bytes: trucks that never come leave the link idle, and liars can book hours |

The 10 ms must be below the 25 ms of queue that a truck's window holds. Otherwise the windows would yield to every newcomer, and nobody would finish.

[The whole job](the-whole-job.md) later changed how long a wait holds, and what transfers get beside a push.

A desk does remember 24 bytes for each guest that has asked in the last seconds: its place in the fair queue, and its turn. Losing that costs nothing.

What stays on links: trucks of 0.2.0, an end that holds back, a payload that the gateway cannot get, and a path that silently drops large frames. So the links' code all stays.
The congestion window moved to the core, and both paths use it.

## Results

`cargo bench -p driftcast --bench binaries -- drawing` measures it, with the gateway on four cores of a quiet machine, over loopback. Its 250,000 light trucks seal, run the node's own drawer, and compare every byte.
They decode nothing, and send no reports. Each figure is one run unless several are given.

**A revocation beside a bundle,** with 2% loss and round trips of 70 to 350 ms. The time runs from the start of `publish`, with 8-bit stamps.

| Link | Bundle | Revocation, 99% | Useful Gbit/s | Cores | Bytes that finished trucks hold |
|---|---|---|---|---|---|
| 10 Gbit/s | 50 kB, 500 kB, 8 MB | 1.48, 1.43, 1.45 s | 6.9, 7.0, 7.8 | 2.2, 1.8, 1.6 | 96 and 90% after 10 s; 51% after 40 s |
| 1 Gbit/s | the same | 1.92, 1.94, 1.90 s | 0.65, 0.69, 0.76 | 0.8, 0.8, 0.6 | 96 and 89% after 10 s; 8% after 40 s |

At 10 Gbit/s the floor is a second try for the 2% whose push is lost, a second after the first. At 1 Gbit/s the pushes alone take about 1.4 s. Memory peaked at 79 MB. Before, these took 33 to over 45 s, with 100,000 real nodes and no delay.
Links keep a sixteenth of the rate and frames cost 1.15 times their symbols, so the most that can be useful at 2% loss is 80% of the rate.

**Useful bytes,** with no loss, delay or limit, and 2,000 trucks at a time. nginx ran on the same machine, with TLS and 2,000 open connections.

| Bundle | Before | First version | Now, two runs | nginx | Target |
|---|---|---|---|---|---|
| 50 kB | 0.7 Gbit/s | 19.2 | 22.2, 20.5 | 11.9 | 24 |
| 500 kB | 2.1 | 28.0 | 29.4, 29.7 | 19.0 | 38 |
| 8 MB | 0.2 | 32.7 | 42.5, 31.2 | 23.8 | 48 |

So it is 1.3 to 1.9 times nginx, and misses twice. The host held the second run's processors back for 19 s in all. The first version was built without link-time optimisation, so its column also has that difference.
The four cores were 87 to 99% busy. In a profile of 50 kB, the kernel had 59% of the time, with loopback's delivery, and no function of ours stood out. A bare loop sends 58 to 67 Gbit/s a core with full batches.
Short transfers fall far below that because a window starts at ten frames, and each ask costs a datagram in, a look at the socket and a system call out. Longer first bursts would close some of the gap, and [overflow short queues](pacing-a-drawer.md). [Later attempts](two-misses-of-a-gateway.md) have a fuller profile.

**All wake, three revocations behind in three classes.** These are 10,000 real nodes, with 2% loss and no delay. Their steps come in [pushes](pushes-from-a-chronicle.md), so none draws.

| Link | 99% have all | Against the link's time | Frames up, down | Gateway's time for each |
|---|---|---|---|---|
| 40 Mbit/s, which is 1 Gbit/s scaled down | 12.2 s | 1.16 | 14.2, 13.2 | 364 µs |
| The same, before trucks stopped reporting each activation, desks napped, and pushes used offload | 12.8 s | 1.14 | 22.3, 16.5 | 548 µs |
| 1 Gbit/s | 13.6 s, which the load set | | 8.0, 12.2 | 200 µs |

The target of 80 µs is missed. About 800 trucks came a second, so nearly every frame woke a thread by itself, and a full gateway would pay less. But 20 datagrams at the kernel's 3 to 6 µs are 60 to 120 µs already.
The next gain is in fewer of them: the three classes came as six frames of 715 bytes, and a truck repeats its greeting until it is told to wait.

**One of two gateways is lost,** as a revocation comes. With 1,000 real nodes that have two peers and are fetching 2 MB, 99% had the revocation after 1.15 s, and both gateways together sent 1.17 times the bundle's bytes.
One daemon with one name had it after 3.1 s, and was sent 1.12 times its 4 MB. Neither was run with 250,000 trucks or 8 MB. A truck that has been told to wait notices the loss only at its next ask, up to 20 s later.

Not measured: a real interface, and what a crowd that has waited for over a minute costs by trying the other addresses of its name.

## In virtual time

`tests/program/links/stocks` runs real nodes and real desks from a seed, with round trips of 2 ms to 3 s, 2% loss and a NAT.

| Scene | Result |
|---|---|
| 1 MB, by round trip: 2, 70, 350 and 3,000 ms | 0.2, 0.9, 6.0 and 38 s; 1.16 to 1.19 times the bytes, with headers |
| The NAT forgets three times | 1.44 times the bytes |
| Two gateways | Each sends about half, and together 1.16 times the bytes. With one lost half way, 1.18 |
| One of two drops 30 to 98% of its frames | 1.1 to 1.3 s, against 1.2 s from the honest one alone |
| 300 trucks of 300 kB on 4 Mbit/s, after 30 s | 33 have finished, of the 43 that the bytes could finish. The uplink's queue was never over 6 ms |
| The same with three guests that ask without end, after 60 s | 72 have finished, and the three have had 1.9% of the bytes |
| The path drops frames over 1,000 bytes | The truck has a link and 100 kB after 8 s |

## Mistakes

- I first stopped forwarding partial payloads on any node with over 128 wires. A test of the core holds 400 such wires to be served, so the limit is now one that a gateway sets.
- The first frames of each run had whole proofs eight times over, as on a radio. Three are enough for a guest that is there from the start, which took the bytes from 1.23 to 1.19 times.
- All desks woke each time that the rate allowed a batch. At 1 Gbit/s that took 1.0 to 1.2 cores. They now nap for a millisecond, which the rate makes up, and take 0.6 to 0.8.
- Reading the code again found three faults that no run had shown. Two ports of one node took each other's minted subtrees. An ask with a tiny `mtu` could keep a desk looking for an anchor for ever.
  A margin for padding left the last frame of a budget unspent, so the budget never began its wait for a refill.
- A truck reported after each class that it activated, to say what it could now give. A crowded gateway has no use for that, and it was 3 of a waking truck's 18 to 22 frames.
- A stock had only the siblings of its path. The anchors for 200-byte frames need the path itself, so such a guest got nothing. A test that asks with every kind of `mtu` and proof found that.
- The library that sends batches turns offload off for good when the kernel says `EINVAL`, which older kernels also say of one narrow path. I found that by reading, and this kernel cannot show it.
