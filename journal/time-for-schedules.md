# The time that a schedule waits for

## Problem

A scheduled release must never be active early, and a truck with no link must activate it on time. The clock that gives ages takes the latest of its
sources, so it cannot be used: any step forward would activate the release.

## Options

| Source | Early when | Late when |
|---|---|---|
| The wall clock | it is fast, or steps forward | it is slow |
| The wall clock, only while a time service runs | the service lies | there is no service: for ever |
| The wall clock, if it was within a minute of a signed date | by up to that minute | it was not |
| Signed dates alone | the issuer's clock is fast | there is no link: for ever |
| A time service or a signed date, plus elapsed time that cannot step | see the limits | by the age of the freshest date when it came |

## Choice

The last one, in `node/clock/earliest.rs` and `node/witnesses.rs`.

- While a time service runs, the wall clock decides alone. Its last reading is carried on afterwards.
- Heartbeats, releases and roots give signed dates. A delegate's do not, since he could then move the schedules of other classes.
- Within a boot the uptime carries the time, less 100 ppm (8.6 s a day) for a fast crystal. Across a boot a hardware clock carries it, less 1 s. Without
  one, the time with the power off is not counted.
- One date cannot leap ahead of a second opinion: the device's own clock, or heartbeats that kept pace. The next date can confirm it.
- A new root drops every signed date, so a thief's heartbeat ends with his key. A heartbeat dated before the last one drops them too.
- Two heartbeats that keep pace replace whatever a hardware clock has carried.
- The notes hold the bound only while a release has a date, under keys that 3f2bd40 skips. Otherwise a start rebuilds it from the stored heartbeat and the
  moment when that was first heard. So a fleet without schedules stores the same bytes as before.

In one run on loopback with no time service, a daemon that was killed and restarted without a link activated 44 ms after the date.

## Limits

- A parcel that is three days old on a right clock looks exactly like a fresh one on a clock that is three days fast. The device fails closed and is three days
  late, unless it has had a heartbeat or a time service. Status says `awaits-time`.
- It can be early if the time service lies, if the hardware clock is set forward while the daemon is down and the device then boots, or if the issuer signs two
  fast dates in a row. One fast date is enough on a device that has no second opinion.
- A parcel of a delegate's scheduled release gives no fresh time by itself.

## What failed

`tests/core/schedule_clocks.rs` runs 82,944 stories of steps, restarts, boots and late heartbeats. The first version read the hardware clock only at the start.
The stories found that a step back of the wall clock alone, then a step forward of both clocks, then a boot, made a release 5 h early. The driver now reads the
hardware clock after each step.
