# A forward step of the wall clock refilled a spent budget

It had no script, and has not been tried on the real programs.

- **Found by** a model that tested the links, as a lead.
- **How it showed.** In the meter's test, a step of two days gave back all that had been spent since the start.
- **Cause.** A clock may be set long after the start, so its steps count as time stopped. That time was set against later spending too.
- **Fix.** A step refills each bucket by no more than the least that it has lacked since the start.
- **What remains.** A false step soon after a start still makes up for what was spent before it. Nothing tells it from a true one.
- **Test.** `a_step_of_the_clock_...` in `driftcast-core/src/budget/tests.rs`.
- **Cost.** None.
