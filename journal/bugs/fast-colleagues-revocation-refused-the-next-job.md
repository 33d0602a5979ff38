# A revocation from a machine with a fast clock made the next job fail

Script: `fast_colleagues_revocation_refuses_the_next_job`.

- **Found by** a model that tested the fixes to the issuer.
- **How it showed.** A routine job was refused as overtaken, 5 s after a revocation by a machine whose clock was a minute fast.
- **Cause.** [In case the bucket's clock has stepped](bucket-clock-step-in-prompt-answer-undoes-revocation.md), a job needed the wall clocks to agree that a revocation came before it.
- **Fix.** Each decision already saves a reading of the bucket's clock. One from before the command gives a time for its start that no later step can move. After a prompt
  answer, a revocation from before that time counts as seen, whatever the wall clocks say.
- **Test.** The script.
- **Cost.** The reading loses 1.8 s an hour to the allowance for drift, so a daily job gains only for revocations that are over about 45 s old.
- **Left open.** `fast_colleagues_revocation_refuses_a_new_runner`: a machine with no decision since it booted has no reading. A fast colleague gives it the same dates as a slow
  bucket that was set right during its request. It is refused once, since the other choice can undo a revocation. One that joins after the revocation is not refused.
