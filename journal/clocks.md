# Honest ages with a clock that cannot be trusted

## The problem

A device must never make old policy look fresh, and its only sources are a wall clock that may step and signed times
that arrive late. A signed time is a lower bound on the present and never an upper one, since any relay can hold a
heartbeat back. These options were compared by working through cases, which are now in the core's `tests/core/clocks.rs`;
there is nothing here to time.

| Option | The case that breaks it |
|---|---|
| Wall clock less issue time, unknown if behind a signed time | A step back of 100 s, when the last heartbeat is an hour old, goes unnoticed. |
| Count from uptime while running | The same step, then a restart. |
| Remember the *net* of all steps | A slow clock is corrected by a day, then steps back by 100 s. The net is still positive, so after a restart ages are 100 s short. This was my first design. |
| Remember steps back; a step forward only cancels them | Chosen. It can overstate, and never understates a step that the daemon saw. |

## The price, and the two ways out

A clock that jumps to 2100 and is put right looks like a step back of 73 years, and ages would be absurd for good. So a
correction of over a day makes ages unknown instead, until the kernel says that the clock is synchronised, or a new
heartbeat agrees with the wall clock to within a minute.

I wanted that second way out for small steps too. It is unsafe: with the clock 100 s slow, a heartbeat relayed 100 s
late agrees with it, and in a mesh that happens all day.

It was unsafe for wild steps too, which explorer seed 111379 showed: a day forward, 2 s back and a day back. A heartbeat that the beam
had been repeating agreed with the slow clock, all steps were forgotten, and ages were 2 s short.

| Option | |
|---|---|
| No way out by heartbeat | Never understates, but a device with no time source has no age for good, and waits for ever if it loses its floor |
| Save the clock's offset from before the leap | Exact for one leap, but wrong for two |
| Keep the small steps, and at least a minute, as ordinary lag (5427440) | That lag also moves the start time and the time reached. A reader found a device without its floor that never activated, and a step that became wild by it and was forgotten |
| **The same amount, as a margin on ages alone** | It is saved after the other notes, only while it is not zero. It overstates by a minute, or by up to a day if the clock was put right in several steps. A restart in mid-leap leaves only the minute |

There had been a third way out: a restart that found the clock past the time reached took it for set right. But so it is when the
device was merely off for longer than the step, and ages were then days short. Removing that way (b526893) kept a device without its
floor waiting where it had not, and forgot a later small step. So it is back for all but ages, which stay null until a heartbeat agrees.
Over all 64 million sequences of six events, from 20 kinds of step, restart and heartbeat, the result understates in 695,100 fewer than the released
code, and in no new one. It keeps no device waiting that the released code did not. That comparison was not committed.

## What is left

A clock that is set back while the device is off, by less than the time it was off, cannot be noticed.
Nor can one that comes back from a wild step over a minute slow, and then hears a heartbeat that is just as late.
