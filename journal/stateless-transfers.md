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

A desk does remember 24 bytes for each guest that has asked in the last seconds: its place in the fair queue, and its turn. Losing that costs nothing.

What stays on links: trucks of 0.2.0, an end that holds back, a payload that the gateway cannot get, and a path that silently drops large frames. So the links' code all stays.
The congestion window moved to the core, and both paths use it.

## Results

`BENCH drawing` measures it. With 250,000 light trucks, a revocation beside a bundle reached 99% in 1.5 s at 10 Gbit/s and 1.9 s at 1, and four cores sent 19, 28 and 33 Gbit/s of useful bytes.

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
- All desks woke each time that the rate allowed a batch. At 1 Gbit/s that took 1.0 to 1.2 cores. They now nap for a millisecond, which the rate makes up.
- Reading the code again found three faults that no run had shown. Two ports of one node took each other's minted subtrees. An ask with a tiny `mtu` could keep a desk looking for an anchor for ever.
  A margin for padding left the last frame of a budget unspent, so the budget never began its wait for a refill.
- A truck reported after each class that it activated, to say what it could now give. A crowded gateway has no use for that, and it was 3 of a waking truck's 18 to 22 frames.
