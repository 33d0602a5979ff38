# A wiped pilot with an old trust file kept a halted bundle

Script: `wiped_pilot_with_an_old_trust_file_keeps_a_halted_bundle`.

- **Found by** a model that fixed first rollouts.
- **How it showed.** Its hook was not told of the halt.
- **Cause.** Only the trust file showed that a floor was younger than the class.
- **Fix.** `device init`, and the first opening of an image's copy, save the clock beside the floor. A device that was enrolled after the first step that it hears, or after the decision which that replaces, treats the halt as a removal.
- **Test.** The script.
- **Cost.** One more file. A clock that was fast at enrolment, and [has not been set right](fast-clock-at-enrolment-makes-a-halt-a-removal.md), can cost a needless hook and empty bundle.
- **What is left.** A wiped pilot with an old trust file is still not told if its clock then read a time before the rollout, or if it misses a further step between its enrolment and the halt. A statement names only its parents.
