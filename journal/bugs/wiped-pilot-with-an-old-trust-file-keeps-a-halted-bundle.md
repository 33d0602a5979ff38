# A wiped pilot with an old trust file kept a halted bundle

Script: `wiped_pilot_with_an_old_trust_file_keeps_a_halted_bundle`.

- **Found by** a model that fixed first rollouts.
- **How it showed.** Its hook was not told of the halt.
- **Cause.** Only the trust file showed that a floor was younger than the class.
- **Fix.** `device init`, and the first opening of an image's copy, save the clock beside the floor. A device that was enrolled after the first step that it hears, or after the decision which that replaces, treats the halt as a removal.
- **Test.** The script.
- **Cost.** One more file. A clock that was fast at enrolment, and [has not been set right](fast-clock-at-enrolment-makes-a-halt-a-removal.md), can cost a needless hook and empty bundle.
- **Second fix.** It was still not told if it missed a further step between its enrolment and the halt, or if its clock was slow (`wiped_pilot_misses_a_later_halt`). A statement named only its parents, so
  each later step now signs when the first was issued. A clock that is behind the release's date makes the device unsure too.
- **What lost.** Telling of a removal at every halt whose first step the device missed needs no clock. But trucks are often away, and each would have given OPA an empty bundle for a class that it never had.
- **What is left.** A clock that was slow at the enrolment, and right at the halt, leaves the same files and readings as a truck that was enrolled earlier and was away. An issuer of 0.2.0 does not sign the new date.
