# Who arbitrates a channel that spans hosts

## The problem

A shared channel carries one frame at a time, and senders get equal turns. In the real fleet its members
are on different machines: in `day` at 70,200 devices on 200 hosts, 42% of the passing contacts join two
hosts, and the members of a yard are on 31 hosts on average. The emulator must keep a channel to its rate,
and a host that dies may take only its own devices with it.

## Options

| Option | Rate | Turns | When a host dies |
|---|---|---|---|
| An owner host for each channel | exact | exact | every channel that it owns goes silent, for devices on other hosts too |
| A fixed share of the rate for each host | a lone sender gets 1/n of it | by host | nothing |
| Every host books every frame | exact in each host's view | by host | nothing |
| The same, and frames say how many senders queue behind them | exact in each host's view | by sender | the others wait for one frame's time |

The first two were rejected on paper and not built. An owner breaks the rule about dead hosts, and adds a
hop to every frame. A fixed share would make `yard`, which has one sender, four times slower on four hosts.

In the other two, a host tells the hosts that have a member in the channel of each frame that it starts.
Each books all frames one after another, and delivers a frame when its booking ends. Two hosts may start at
the same moment. Both then book both frames and wait twice as long, so a collision costs delay and no airtime.

These two were measured with the rig in `fleet/air/tests.rs`: four senders on one host and one on another,
all saturating a channel of 1,000 frames a second for 2 s. The third option is the fourth with `ahead` in
`Channel::join` set to zero, so it has no commit of its own.

| Option | Lag between hosts | Frames from each of the four | From the lone sender | Heard on a third host |
|---|---|---|---|---|
| booking alone | 0.3 ms | 300 | 800 | 2,000 |
| booking alone | 5 ms | 269 to 270 | 924 | 1,998 |
| with queue lengths | 0.3 ms | 400 | 401 | 2,000 |
| with queue lengths | 5 ms | 392 | 433 | 1,996 |

## The choice

Booking with queue lengths. Without them the placement decides who wins a channel, and a hostile sender that
is alone on its host would get about three times its share.

## What it does not give

The rate is exact in each host's view, and the views can differ in order. A frame that the network loses is
not booked on the host that missed it. The merge counts such datagrams.

## Hostile devices

They know all that has been published, and the issuer is on one host. Repeating each publication on every
host would need no network, but a host could then hand out a release that the real issuer, being down, never
made. So hosts pass the issuer's parcels to each other over TCP, from any host whose pulse shows newer ones.
That swamped the issuer's host until each served only four at a time (`two-hundred-machines.md`).
