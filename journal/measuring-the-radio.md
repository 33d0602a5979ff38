# Measuring a shared radio in the core

## The problem

The simulator told a node how long each frame had waited for the air. The daemon estimated its rate from the socket's queue, in
other code, and knew nothing of waits. So `queued` and `duty` tested something that no device ran. When the simulated radio was
given a socket's queue and no more, `duty` took 11 to 11.8 s against a target of 10, and `queued-blind` never finished.

## Options

| Option | Result |
|---|---|
| The driver measures, and tells the core (`007dd0e`) | Two implementations, of which the cases ran the one that is not shipped |
| The mean time that a frame takes to leave | Takes contention and a duty cycle's pauses for a slow link. Reasoned, not built |
| **The driver polls when the last frame has left; the core takes the best rate of late, as BBR does** | `duty` 8.0 to 8.6 s, `queued` 0.3 to 0.4 s, `queued-blind` 0.6 to 1.0 s |

The excess over the quickest frames of the same kind is contention, as in LEDBAT. A duty cycle delays all frames alike, so it does
not count.

A radio that hides its queue shows itself by taking a frame sooner than it could have sent the last. It may drop frames, so each
frame then carries a whole proof. Doing that always cost 11% more bytes between real daemons on a veth pair, since any interface
that is faster than its configured rate looks the same. It now ends once an asker prefers the sender. `queued-blind` took 1.84 s with
no whole proofs, 0.95 with these and 0.81 with all.

[governed-daemons.md](governed-daemons.md) has what a real driver added to this.
