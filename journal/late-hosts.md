# Why nearly idle hosts were late

## The problem

On 200 machines, over 50 hosts had more than 1% of their steps late, at 10% average CPU. The earlier guess was that load comes in
bursts which one core cannot take. Nobody had looked.

I ran `day` on 16 one-core machines (`--scale 4.8 --hours 0.09`, 351 devices each), with a throwaway patch that printed for each second
the late steps, each remote frame's apparent time in transit, the event loop's CPU time and its wait for the core (`schedstat`), and
any step of over 15 ms. Before that I had suspected the event loop's own blocking work: syncs at a device's start, the lock of the
pool of shared files, and the totals every 10 s. Together they explained almost nothing. The totals take 8 ms.

Nearly all late steps fell in the five seconds in which a 2 MB bundle crossed the wires. There were two causes.

1. **A packet for each frame.** The four hosts that have the inner units of the wired tree sent several thousand datagrams a second. The network's
   tunnel runs on the same core at a higher priority, and each send handed it the core. The loop ran for 190 to 260 ms of such a second,
   and waited for 580 to 790 ms. The slow steps were sends.
2. **Clocks.** A remote frame was due at its start by the *sender's* clock. One host saw a mean transit of 44 ms and never a negative
   one; another saw 83% of its frames arrive before they were sent. With 50 ms allowed, the first had 3.3% of its steps late, nearly all of them
   remote frames, while its core was a quarter idle. It also booked its channels 45 ms away from its neighbours.

## Options

| | Steps late, mean of 16 hosts | Worst host | Hosts over 1% |
|---|---|---|---|
| Before | 2.3% | 9.1% | 9 |
| Offsets estimated as in NTP; the loop at a higher priority; packets of 1500 bytes | 2.2% | 6.7% | 12 |
| The same, with frames gathered into packets of up to 60,000 bytes | 0.28% | 1.4% | 1 |

Each row is one run, and the first was on other machines than the other two. The offsets and the priority were not measured apart, and
**together they gained nothing in the mean**. I had expected the clocks to be the larger half. They made the lateness even: the twelve outer
hosts went from 0.1 to 3.3% to 0.9 to 1.3%, which is the lateness of the inner hosts, passed on in their frames. I kept the offsets, because without
them the figure depends on which machines one is given.

A frame waits for company for half of its link's latency, and 15 ms at most, so the wait is hidden behind a delay that the scenario
asks for anyway. At an MTU of 1500 a full frame fills a packet, so the cure needs a network that carries larger ones.

Not built: counting a remote frame as due only when it arrives. It would have met the target at once, by no longer counting the network's
delay, and changed nothing that a device sees. One definition did change: a frame that began while the host stood still is now dropped on
arrival, since it cannot be heard, and so is counted as dropped and not as a late step.

A host that rejoined also began behind, because it counted as up while it opened 351 stores. It now joins 2 s later.

## Pulses

Every host pulsed every other, at most 250 a second, so with 1,000 hosts a split of under 14 s could not have been seen. A frame passes only between hosts
that share a channel. So a host now pulses those, about 120 in `day`, and the hosts at each power of two's distance, once a second at any size.

## On 264 machines, with the rebuilt relay

Some hosts had 5 to 8% of their first 400 s late, even with four cores. I first blamed the offsets, since the machines' clocks had been slewed by 180 to
340 ms and my filter followed only 200 ppm. The pattern said otherwise: the late hosts were those whose wired children were on their own side of the split, so
they had sent the 2 MB bundle to all of them at once. The event loop itself was saturated. In a profile, a fifth of its time was the relay's
`Forwarder::refill`, which searched all of a payload's leaves at each arrival. With a list of recent arrivals that is 1.3% (4cc066d). Frames were also
copied into datagrams a byte at a time (3%), and the filter is now NTP's, the least of eight. Late steps were 0.49% on 264 machines before these
changes and 0.17% on 1,000 after them, among other changes to the relay.
