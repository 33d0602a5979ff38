# A device on a battery

## The problem

A parked sensor of `day-real` sent 115 MB a day, against a target of 10. Of that, 83 MB were beacons that nobody heard, and 28 MB were symbols that
`greedy` and `impersonate` drew while trucks were answering too. A device cannot tell that it has a battery, so the operator says so.

## Beacons

Slower beacons for everybody had failed: at two a second `pass-patch` took 0.74 s against a target of 0.5. On a battery the gap is 8 s, which
comes to 1.3 MB a day (computed). A truck beacons eight times a second, so it is noticed as soon as before. With no beacons at all, two sensors would never
meet, and that breaks promise 4.

## Symbols

Each yard had eight trucks, one liar, and four sensors that were awake for a minute each. These are the kB/s of symbols and proofs that an awake
sensor sent, measured in two yards for each of the first two liars and in one for `echo`. Each row adds to the last kept one.

| Rule | `greedy` | `impersonate` | `echo` | Kept |
|---|---|---|---|---|
| None | 68, 90 | 9.0, 8.6 | 6.9 | |
| Only its own classes, and it answers a round after the others | 14, 15 | 4.8, 4.9 | 4.3 | Yes |
| Help counts eight times over for a worn payload | 10, 10 | 4.8, 4.9 | 4.2 | No |
| That, and it stops for any label | 10, 10 | 5.1, 4.8 | 4.2 | No |
| A rest of up to 30 s before each probe, while anybody helps | 11, 13 | 0.4, 0.3 | 0.4 | Yes |
| Help counts eight times over | 7, 17 | 0.4, 0.3 | 0.4 | No |
| That, without the round's wait | 26, 9 | 0.5, 0.5 | 0.3 | No: its other frames rose by a quarter |
| It draws one of the 8 highest labels | 11, 14 | 0.4, 0.3 | 0.4 | No |
| While it rests, only a request's first four senders are chosen | 4.7, 0.6 | 0.4, 0.3 | 0.4 | Yes |

The rules that lost were one line each, and were not committed. I had guessed that sensors sent because they did not count as covered. For small
payloads it was the overdue probe, which answers whole every few seconds. For large ones it was a request that names all 64 labels.

The rest has a bound, and is random, because a liar can drip genuine symbols. Without a bound it would silence the only holder. With a fixed
one it would do so in every shorter contact.

## Result

[Scale](../docs/scale.md#what-a-sensor-sends) has the bytes of a day. With sensors on the mains and then on batteries, seeds 1 to 3 of `sensor-yard` had a C99 of
1.4, 2.4 and 1.6 s, and then 1.3, 1.4 and 1.1. Those of `sleepy-sensors` had 21, 20 and 22 s, and then 20, 26 and 24. On batteries its seeds 4 to 10
had 18 to 26 s.

## The setting

It is a method of `Node` and `Daemon`. A new field of `Config` would have stopped every program that embeds the daemon from compiling.

The explorer turns it off for its sensors. Its check gives two devices a second to notice each other, and its recorded seeds stay as they were.
