# A truck once offered a release to a crowded gateway unasked

Test: `a_truck_brings_a_crowded_gateway_that_has_lost_the_issuer_what_another_has_pushed`. This bug is open, and its cause is not known.

- **Found by** CI, once, on a machine that was overloaded by its own builds.
- **How it showed.** The truck passed a revocation to the crowded gateway 9 ms after it had it, where it should wait 5 to 15 s and send a keepalive. The revocation arrived, and no answer was wrong.
- **Not reproduced** in 164 runs, of which 128 ran at once.
- **A wrong guess.** We took the frame for an inquiry from a new port. Traces of 30 s showed none.
- **What is left to try.** A truck stays quiet only if the release came as a push, and its wire to the crowded gateway was level. The test waits for five silent seconds, which shows neither.
  A report that got no answer, or a first gateway that still had a link for the truck, would fit. The test is unchanged, except that it now prints the frame.
