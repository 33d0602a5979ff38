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

## One model in place of six offsets

Everything above is the released design. Real daemons then showed four faults in it. A clock 70 s slow was called wrong
only until its reading passed the signed time. A step forward of 12 h for 2 s was remembered as a step back, and inflated
ages for good. One statement dated 2090 made every age null. A device with no hardware clock called three-day-old policy one
second old. All four come from keeping *corrections* to the wall clock, and comparing it with the largest date ever signed.

The new model keeps three times as offsets from the uptime (wall, kept, signed), and the time is the latest.

| Option for a clock that steps | Step back | Step forward, then undone | Slow start, set right, step back |
|---|---|---|---|
| Highest offset ever seen (released) | safe | too high for good | safe |
| The wall clock and the newest heartbeat | too low by the heartbeat's delay | exact | too low |
| The first reading, carried by the uptime | exact | exact | too low |
| **That, and a step forward is adopted when a heartbeat bears it out** | exact | exact | safe once a heartbeat is heard |

`node/clock/tests.rs` runs every sequence of five of 19 happenings (2.6 million, with and without a hardware clock) against
a true clock, in about 2 s. It found two faults in my first version, both in adopting a step forward:

- A step of 5 s and a heartbeat an hour fast: the heartbeat was *nearer* to the wall clock, so the step was kept for good.
  A heartbeat that is ahead of the wall clock now bears nothing out.
- A clock 100 years fast and a heartbeat 60 years fast: the same, from the other side. It must now be within a day.

**"By the newest heartbeat alone"** was the plan, and I left it in one case. A clock 100 s slow hears a prompt heartbeat,
and then one that a relay held for 100 s: the newest alone says that all is well. So a late heartbeat does not lower the
bound. One that is dated *before* the last does, since only an issuer that has set its clock back signs that, and so do two
that keep pace with the uptime and agree with the wall clock.

**A boot that nothing timed.** Trusting a heartbeat that agrees with the resumed clock fails in the commonest case: the
trucks of a yard are all off overnight, and each has a heartbeat from just before. So ages stay unknown until the clock is
set. The first start is the exception, because our own test machines have neither a hardware clock nor NTP, and a right
clock.

**Misdated releases.** A flag "dated in the future" would stick wrongly whenever the device's clock was the wrong one. The
node keeps the uptime at which it first heard each date, and judges afresh by the current clock. I first saved only the
result. The history explorer then restarted a device while a fast issuer's heartbeat was hiding the error, and the age came
out 3 s low once the issuer was corrected. Now the moment itself is saved, by the kept time.

**Freshness without a floor.** The released rule took any date after the start, if the clock was within 1 s of every signed
time. A tolerance of a minute would have cured the clock that is 5 s slow, and let in a replay dated 30 s ahead. A statement
that came early now counts only as the second of two heartbeats that keep pace. That costs a slow device one heartbeat (the
real daemon, 5 s slow, went from never to the second), and gives an attacker nothing new: with a slow clock he could already
replay a heartbeat that matches it.

## Two clocks that go back alike

History seeds 23002915, 23003766 and 31001427 gave ages that were too low. This entry used to say that no design could notice that. A model that had
written none of it read the claim, and found it false for all three.

Seed 31001427, with T the true time at its start:

| Step | The device |
|---|---|
| It is enrolled at T, with a root that is dated T | keeps T |
| One issuer machine is set back two days, and meets it | hears a heartbeat of T - 2 days |
| The other machine publishes at T, unheard | |
| Its own clock is set back two days | still keeps T |
| Three days pass, and it meets the slow machine | hears a second heartbeat in pace, believes its wall clock, and calls the release one day old, not three |

The claim's other run had a device that began two days fast, and a release from a clock as fast. But that release is three days old too, so the answer was
wrong in both runs. The run in which one day is right has a fast device and right issuers, which publish two days later. That run has other frames: its
root cannot be dated T. A signed date is a lower bound on the time, and the device had one which the step contradicted. A device in service has many, since it hears
right heartbeats before any clock goes back. The issuer need not even err: a relay that replays heartbeats two days late had the same effect.

| Option, each worked through by reasoning | |
|---|---|
| Never believe a step back, as for those of under a day | A clock that was decades fast, and is set by hand, gives absurd ages for good |
| Believe it, and give no ages until a time service confirms it | Never too low, but that same healthy device fails `--max-age` for good |
| Refuse a step that puts any signed date in the future | One statement dated 2090 blocks every correction |
| **Refuse it if a signed date, or a time service, has borne out the kept time** | Built. All three seeds pass |

The *proven* time is the latest such date, carried on by the uptime. A date that is over a day ahead of the kept time does not count. A step of over a day is
believed only if the proven time is nearer to the wall clock than to the kept time. Time with the power off counts only once the proof has refuted a step. Otherwise
a hardware clock that leaps ahead at a boot would carry the proof along, and could never be corrected. The notes keep it where the last release skips it.

The price is on the safe side. If a device and the issuer were both days fast and are set by hand, the device's ages stay too high until it is synchronised.

Two runs remain that no design can tell apart. A device is off for three days, and its clock and the issuer's go back two days before it hears a recent date. Or it is off for one
day, its hardware clock gains two, and it is corrected. Only the second option is right in both, by giving no age in either.

### A second reading of those two runs

A model that had written none of this agrees that no design can tell the two runs apart. The notes, the uptime, each reading of the wall clock and each frame are the same in both.
The same holds for a new device, if every date that it has heard lies before its clock's new reading. It disagrees on two points.

**The code believes more steps than those runs excuse.** A `Clock` heard a right heartbeat at T, and booted three days later with a right hardware clock. It was then
set back, and heard four heartbeats that agreed with it. These errors were measured, by a test that was not committed.

| Step back | Its clock then reads | Error of its time |
|---|---|---|
| 2 days | T + 1 day | 2 days early, as in the two runs |
| 4 days | T - 1 day | 4 days early |
| 5 days | T - 2 days | 5 days early |
| 7 days | T - 4 days | None |

In the middle rows the clock reads before a signed date that had agreed with it. A hardware clock that leapt cannot explain that, unless the issuer and the device were also
fast alike before, which the last row already refuses to assume. The rule of the nearer time believes a step of up to twice the time off. Refusing also a step to
before the proven time narrows that to the time off, and has replaced the rule of the nearer time.

**Runs that look alike do not force an age that is too low.** The first option gives an age that is too high in one run, and the second gives none. Both keep the promise.
So what remains is a choice, which favours a device whose fast clock is set right by hand. By reasoning, a relay that replays heartbeats two days late can also take the issuer's part in the first run.

### The choice that was made in the end

A wrong age is a wrong answer, and an unknown one is not, so the second option is now built. A step back of over a day is still believed once heartbeats keep pace with it, because a device without its
floor would otherwise wait for as long as its clock was fast. But the clock then counts as `unknown`, across restarts and boots, until a time service confirms it.
`two_clocks_that_go_back_alike_after_days_off_give_no_time` gave a time that was two days early, and now gives none.

Time that the device itself added at a boot, because its two clocks disagreed, can still be taken away without that mark. History seed 71159, with rollouts, showed that heartbeats took
away more than that: they also bore out a step of 5 s from before the boot, and an age was 2 s low. They now remove only what boots added.
The first fix forgot that amount at a restart, after which the age was 2 s low again, so the saved clock now has it. A clock that 0.2.0 saved lacks it, and keeps the old rule until the wall clock is next believed.
A clock that has stopped and is set again starts afresh, as any such clock does.

Exempting steps of over a year was considered, since it would have spared a hardware clock that once read decades ahead. It lost because the two runs are the same at any size.
The price is that such a device, if it is set by hand and never meets a time service, fails `--max-age` for good.
