# A truck once offered a release to a crowded gateway unasked

Test: `a_truck_brings_a_crowded_gateway_that_has_lost_the_issuer_what_another_has_pushed`. The test was wrong, and the product is unchanged.

- **Found by** CI, once, on a machine that was overloaded by its own builds. 164 more runs passed.
- **How it showed.** The truck told the crowded gateway of a revocation 9 ms after it had it, where it should wait 5 to 15 s and send a keepalive.
- **How it was found.** Overloading all processes alike had shown nothing. We stopped one at a time, for up to 0.6 s again and again, and listed the frames of both wires.

| What was stopped | Runs that failed | What the truck had been sent |
|---|---|---|
| The issuer | 3 of 10 | The statement, through a link. The gateway still lacked the bytes, so it had opened links to ask its guests for them |
| The first gateway | 5 of 10 | A push of the statement alone, since its bytes were not ready within a second |
| The truck | 0 of 10 | A whole push |
| The crowded gateway, from before a keepalive until the push | 6 of 10 | A whole push |

- **Cause.** The test took two things for granted that only a calm machine gives: that one push brings the whole release, and that five silent seconds mean an answered wire.
  CI did not print the frame, so we cannot say which row it met. The first two need only one slow moment, and the last needs over ten seconds.
- **Why the truck is right.** In the first two rows it knows of a revocation and lacks its bytes, which the other gateway may have. In the last, its gateway has stopped answering, and so no longer counts as crowded.
- **Fix.** The test waits until the last keepalive is answered. It also watches the first gateway's frames, and sets the scene up again unless the first is a whole push. Its assertion is the same, and it fails if no scene has such a push.
  It then passed 12 of 12 runs with the stops of the first two rows, and still fails if the truck ignores that a gateway is crowded.
- **Wrong guesses.** That the frame was an inquiry from a new port. That a link at the crowded gateway, or a heartbeat that overtakes the push, ends the truck's silence: runs with each passed.
