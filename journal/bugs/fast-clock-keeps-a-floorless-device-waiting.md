# A clock that was once fast keeps a device without its floor waiting (open)

- **Scripts:** `fast_clock_keeps_floorless_truck_empty`
- **Found by:** A model that recorded clients' requests.
- **How it showed:** A truck's clock was an hour fast at its first start, and was then put right by hand. After it lost its floor, it
  waited through ten minutes of live heartbeats.
- **Cause:** A step back of under a day is not believed, so the kept time stays ahead, and a statement is fresh only once it is dated after
  the start by that time.
- **Fix:** None. A time service ends the wait, and so does running for as long as the clock was fast.
- **What failed:** Nothing was built. The truck sees exactly what a truck sees whose right clock was stepped back an hour, beside a relay
  that replays heartbeats an hour late. That truck must not take them for fresh, which the exhaustive test of the clock requires.
  A second look sought a narrower rule: believe the step if heartbeats were as late before it. That test's own story of a late heartbeat,
  a step back by as much and two more late ones defeats it, and file times and the trust file are alike in both cases too.
  Telling the two apart takes an answer that the issuer signs for one device.
- **No fix is possible** from what the device can see. `a_fast_clock_that_is_put_right_looks_just_like_a_right_one_that_is_put_back_beside_a_slow_relay`
  runs both stories, and shows that the wall clock, every heartbeat's date and arrival, and the saved clock are equal. The last heartbeat is live
  in one, and an hour older than the start in the other. That second truck may have taken a revocation from an honest neighbour within the hour,
  before its data was restored and its floor lost. So any rule that ends the first truck's wait gives the second its revoked bundle back.
