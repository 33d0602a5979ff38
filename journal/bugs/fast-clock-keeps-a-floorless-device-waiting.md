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
