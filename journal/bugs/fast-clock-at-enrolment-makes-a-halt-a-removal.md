# A fast clock at enrolment made a halt a removal

Script: `fast_clock_at_enrolment_makes_a_halt_a_removal`.

- **Found by** a model that tested the fixes to floors and recovery. No release has it.
- **How it showed.** A truck outside the stage ran its hook and gave OPA an empty bundle at the halt of a first rollout, although its clock had been set right.
- **Cause.** The saved time of enrolment was believed even while it lay in the future.
- **Fix.** It is ignored if it is further ahead of the clock and the release's date than those are apart. So a clock that is lost, or steps back a little, does not discredit it.
- **Test.** The script.
- **Cost.** A wiped pilot with an old trust file is not told of the halt if its clock was that fast.
