# A truck of another fleet drained a radio's reserve

Script: `other_fleet_drains_radios_reserve`, which a Rust test now covers.

- **Found by** a model that tested the links. c62db97 has it too.
- **How it showed.** In 3 s an honest stranger drew 69 KB of one statement from a spent radio. A truck of its own fleet then got nothing in 600 s.
- **Cause.** Each advert drew its statements up to six times, and symbols that nobody had asked for. Only wires rationed their answers.
- **Fix.** A spent radio sends neither those repeats nor those symbols. Adverts that lack the same share a ration, whose pauses double up to 4
  minutes. It ends when the one that was answered shows another digest. An old release's statement cannot use a newer one's share.
- **What remains.** A stranger that stays draws each urgent statement every 4 minutes, which with dozens of classes still empties the reserve,
  though not the newest revocation's share.
- **Test.** `a_neighbour_that_takes_no_answer_...` in `driftcast-core/tests/core/reserves.rs`.
- **Cost.** One more round trip for a small revocation from a spent radio.
