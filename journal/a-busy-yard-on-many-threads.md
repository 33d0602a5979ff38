# Simulating a flooded yard

This follows [one-busy-yard.md](one-busy-yard.md), whose threads were lost when the simulator gained carrier sense.
[the-whole-day.md](the-whole-day.md) describes the present threads.

## The problem

Seed 1 of `day-real` took about 20 minutes on eight cores. I expected a flat profile of junk on all of them. But `top` showed one
thread running and the rest asleep: from 1:30 on, a yard of 20 honest devices with an `echo`, a `forge-stamped` and a `black-hole`
took half a second for each simulated one, and trucks carry the dependency from that yard to every other.

## What was done

| Change | Gain by itself |
|---|---|
| Consult the memo when a node wakes. Under a flood nearly every signature is checked on a timer, and that one call was outside it, so each device refused each of the 20,000 forgeries for itself | Curve arithmetic was 35% of that yard's profile, and is now absent from it |
| A heavy party hands each frame's hearers to idle threads. Each runs ahead by up to the link's latency, and stops where it would touch the medium | 17.2 to 19.3 s became 10.4 to 10.9 s, for 1.7 times the processor time |
| Skip to the end once every device has all its bundles (`--stop-early`, and always in the survey and the search for liars) | Not timed by itself. A survey seed takes about 7 s with liars that stay throughout. It is no help to `day-real`, where some trucks never catch up |

The second row is a yard of 20 trucks under `greedy` and three floods for 85 s, on eight idle cores, three runs of each in turn. The
record is the same, and a test checks that. A party is spread only while half of the threads have nothing else to do.

## What is left

A frame's hearers have about 0.6 ms of work between them, and rayon's threads fall asleep between two frames. A fifth of the processor
time is now the kernel waking them. Threads that spin gained about half as much again in the earlier simulator. They were not
built again, since they would burn the cores of a shared CI machine.

A stamped forgery's frame holds about seven heads, each of which is screened, and junk costs one hash of 1,400 bytes. Both are near what
the node's real receive path must cost. Refusing them in the harness would be faster, but that path is what the floods test.
