# A clock that was once fast keeps a device without its floor waiting (fixed on wires)

- **Scripts:** `fast_clock_keeps_floorless_truck_empty`, `two_fast_clocks_keep_floorless_truck_empty`
- **Found by:** A model that recorded clients' requests.
- **How it showed:** A truck's clock was an hour fast at its first start, and was then put right by hand. After it lost its floor, it
  waited through ten minutes of live heartbeats.
- **Cause:** A step back of under a day is not believed, so the kept time stays ahead, and a statement is fresh only once it is dated after
  the start by that time.
- **Fix:** On a wire, the device has [a nonce signed](../nonces.md), and both scripts hold. The rest of this entry is about a device that only listens. A time service ends the wait, and so does running for as long as the clock was fast.
- **What failed:** Nothing was built. The truck sees exactly what a truck sees whose right clock was stepped back an hour, beside a relay
  that replays heartbeats an hour late. That truck must not take them for fresh, which the exhaustive test of the clock requires.
  A second look sought a narrower rule: believe the step if heartbeats were as late before it. That test's own story of a late heartbeat,
  a step back by as much and two more late ones defeats it, and file times and the trust file are alike in both cases too.
  Telling the two apart takes an answer that the issuer signs for one device.
- **No fix is possible** from what the device can see. These two runs give it the same inputs. Times are of one day.

  | The device sees | First run: its clock was fast, and the relay is honest | Second run: its clock was right, and the relay is an hour late |
  |---|---|---|
  | At 13:00 by its clock, a heartbeat dated 12:00 | It is 12:00. | It is 13:00. |
  | Its clock is set to 12:00 | The operator puts it right. | The operator, or a bad time source, puts it wrong. |
  | Nothing that it keeps | Nothing happens. | It takes a revocation dated 13:00 from an honest neighbour. Its data is then restored from just before. |
  | A start without its floor at 12:02, and then heartbeats dated 12:03, 12:04 and so on, each on time | They are live, and list the newest version. | They are replays, and list the revoked one. |

  A rule that activates in the first run brings the revoked bundle back in the second, until the replays reach 13:00. That is how long the device waits, so
  the wait cannot be shorter either. `a_fast_clock_that_is_put_right_looks_just_like_a_right_one_that_is_put_back_beside_a_slow_relay` runs both on the real clock.
- **Checked again,** by a model that did not write the above. The claim holds for any device that only listens. On a two-way path, gateways could gather
  devices' random numbers into a tree whose root the heartbeat signs. That would tell the runs apart at a fixed cost to the issuer, so there the claim holds only while devices send
  nothing towards it. That is now built.
  A third model's reading agrees: the two runs give a listening device the same inputs.
- **A clock that was over a day fast** is believed again after two heartbeats, which took 65 s in the second script's control. It is not believed if the device has heard
  a date that is over a minute later than the clock's new reading, since [such a date refutes the step](../clocks.md#a-second-reading-of-those-two-runs). An issuer that was once 90 s fast is enough.
- **No fix is possible for that either.** A truck whose clock is right hears a heartbeat that a relay has held for two days less 90 s. Its clock is then set two days back, and the
  relay goes on two days late. It has the same inputs as the script's truck, and today it keeps the right time and refuses the replays.
  `two_fast_clocks_that_are_put_right_look_just_like_a_right_one_that_is_put_back_beside_a_slow_relay` runs both on the real clock.

  | Option | What it does to the second truck |
  |---|---|
  | Let a date refute the step only if it is an hour later, and not a minute | It takes the replays for fresh, and that test fails. The clock's exhaustive tests do not notice. |
  | Go back only as far as the refuting date | By reasoning, it takes the replays for fresh 90 s later. |
  | Give the date up when a heartbeat with a higher counter has an earlier time | By reasoning, the same, if the issuer's clock was put back by 90 s two days ago. It would also need the script's truck to hear a heartbeat within those 90 s. |
  | Believe the step for freshness, and keep the old time for ages | By reasoning, its ages are right, but without its floor it activates a bundle that was revoked in those two days. |
