# The heartbeat key alone released a schedule

Script: `heartbeat_key_releases_a_schedule`.

- **Found by** a model that tested rollouts.
- **How it showed.** Two heartbeats that were dated two days ahead made a truck with a right clock activate tomorrow's bundle.
- **Cause.** The first date discredited the truck's clock, and the second was then believed alone.
- **Fix.** Heartbeats can lead a clock that has run without a break by only a minute, unless the date of a release or root has shown that clock to be
  slow.
- **Test.** `heartbeats_alone_overrule_only_...` in `driftcast-core/tests/core/schedule_clocks.rs`.
- **Cost.** A clock that is slow by less than every release took to arrive makes a schedule late by its error, until it is set. That truck sees just
  what the deceived one does, so `slow_truck_ignores_fresh_parcel` cannot hold as well. A thief can still hurry a truck whose clock is unknown or
  known to be slow.
