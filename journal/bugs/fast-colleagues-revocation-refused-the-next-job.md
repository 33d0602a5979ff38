# A revocation from a machine with a fast clock made the next job fail

Script: `fast_colleagues_revocation_refuses_the_next_job`.

- **Found by** a model that tested the fixes to the issuer.
- **How it showed.** A routine job was refused as overtaken, 5 s after a revocation by a machine whose clock was a minute fast.
- **Cause.** [In case the bucket's clock has stepped](bucket-clock-step-in-prompt-answer-undoes-revocation.md), a job needed the wall clocks to agree that a revocation came before it.
- **Fix.** Each decision already saves a reading of the bucket's clock. One from before the command gives a time for its start that no later step can move. After a prompt
  answer, a revocation from before that time counts as seen, whatever the wall clocks say.
- **Test.** The script.
- **Cost.** The reading loses 1.8 s an hour to the allowance for drift, so a daily job gains only for revocations that are over about 45 s old.
- **The same on a new runner** (`fast_colleagues_revocation_refuses_a_new_runner`). Only a decision saved a reading, so a machine's first one had none. Any command that reaches the bucket now saves the boot's first reading, as `join`, `get` and `status` do.
- **What no design can fix.** The job may be the very first command since booting. Take two runs, in both of which the colleague's clock is a minute fast.
  In the first, it revokes 5 s before the job begins. In the second, it revokes just after, and the bucket's clock steps 5 s forward before the bucket answers. The job reads the same dates in both, and has no earlier reading to show the step.
  To publish would undo a revocation in the second, so it is refused in both, and works when it is run again. `--if-version` needs no clock.
- **A second reading,** by a model that wrote none of this, agrees. For the dates to match, the second run's bucket must start 5 s slow, and its colleague be 55 s fast. The job can see neither. The outcome is a refusal, so nothing is undone.
