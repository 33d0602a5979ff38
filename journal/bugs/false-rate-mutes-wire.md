# One false rate muted a wire

Script: `one_false_rate_mutes_wire`.

- **Found by** a model that tested radios.
- **How it showed.** After one forged peer state with `rate_bps = 1`, a wire sent nothing for 600 s.
- **Cause.** The next frame was paced at that rate, and later true reports changed neither that debt nor the timers. A false echo lingered
  in the mean round trip in the same way.
- **Fix.** A peer's rate counts as at least one frame in 10 s. When a report shows a faster wire, the debt is worked out again and the
  pauses end. The mean round trip is at most four times the last sample.
- **Test.** `a_false_rate_or_echo_...` in `driftcast-core/tests/core/wires/mod.rs`.
- **Cost.** A peer that wants less than a frame in 10 s must lower its `mtu`.
