# Freshness without a clock

## The problem

A device without its floor activates nothing until it has a statement that was signed after it started, and only its clock could tell that. A clock that had once been fast
[kept it empty for as long](bugs/fast-clock-keeps-a-floorless-device-waiting.md). For a device that only listens, that cannot be helped. On a two-way link it can send a number that nobody has seen,
and a heartbeat that signs it is fresh. The issuer must still keep nothing about devices, and its traffic must not grow with them.

## Options

Only the last was built.

| Design | Why not |
|---|---|
| The issuer signs an answer for each device | Its work grows with the fleet, and with every liar. |
| A heartbeat lists up to four nonces | One hostile guest takes all the places. |
| Relays send on the root of a hash tree every few seconds | It needs a timer, and a guest that keeps changing its nonce keeps every relay on the way busy. |
| The same, once for each heartbeat (chosen) | It takes a minute more for each relay. |

## The design

A device asks once two heartbeats have been in vain, so a device with a sound clock never does. It sends its nonce on the wire that brought the heartbeat. A relay keeps one nonce for each wire, and answers
each heartbeat with the root over them. No route is configured, since the wires that first bring a heartbeat form a tree. The heartbeat signs the last root, and the paths come back down.

A nonce has 20 bytes, since a relay chooses its own leaves in advance, and could herd a 16-byte hash with a computed 2^86 tries. A path has at most 32 steps, so one heartbeat covers at most 2^32 guesses at a device's nonce.

## Results

| Test | Before | After |
|---|---|---|
| `fast_clock_keeps_floorless_truck_empty` | Empty after ten minutes | About two minutes |
| `two_fast_clocks_keep_floorless_truck_empty` | Empty after ten minutes | About one minute |
| 21 such trucks behind two relays, beside a guest that sends 100 nonces a minute | | All within six minutes, for at most one nonce a minute at the issuer |

A heartbeat is 22 bytes longer while anybody asks, and a hostile guest can keep it so.

## Wrong guesses

- We first let the proven heartbeat's date stand for the floor's recovery, as any fresh statement's does. A second reader saw that a nonce shows when it was signed, and not that its date is right.
  With the issuer's clock a day slow, a replay from that day would have passed after the next restart. So a nonce vouches only for the classes that its heartbeat lists, in this run.
- A wire first looked up its answer by the nonce that it had last heard. Behind a relay whose root changes every minute, that is never the one that was signed. The tree now lists wires.

## What is left

- Delegates sign no nonces, so a delegated class still needs the clock.
- Radios, mirrors and 0.2.0 carry none. A wire whose frames are too small for its path is not answered.
- The nonce corrects no clock. Ages stay too high until the clock is set, so `--max-age` fails.
- A slow clock can still take a replay for fresh. Asking for a nonce every time would end that, but a device that only listens could then never recover.
