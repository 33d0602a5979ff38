# A truck never asked for a revocation while another bundle flowed

Scripts: `urgent_checkpoint_waits_for_routine`, `urgent_request_crowded_out_by_routine`.

- **Found by** a model that tested radios.
- **How it showed.** No byte of an urgent release came in 600 s beside a holder, on radios and wires.
- **Cause.** A dearer route opened by the link's count of fruitless requests, which any payload's symbols reset, and it ranked
  behind routine bundles. A frame's places went to the best payloads and the one that flowed, so those between had none.
- **Fix.** Each payload has its own count. An urgent detour ranks with what is urgent. Payloads that go unanswered take turns, and
  each frame has a turn.
- **Test.** `a_checkpoint_is_asked_for_...` and `urgent_releases_that_nobody_has_...` in
  `driftcast-core/tests/core/radios/queues.rs`.
- **What failed.** With turns by age alone, 40 absent urgent releases kept a routine bundle from being asked for in 200 s. What
  has never been asked for now goes first, and what a neighbour offers has more turns.
- **Cost.** None that was measured.
