# A step of the bucket's clock let a job replace a revocation

Script: `bucket_clock_step_in_prompt_answer_undoes_revocation`.

- **Found by** a model that tested the known issues.
- **How it showed.** A revocation committed during a job's first request, and the bucket's clock stepped 5 s forward. The job took the revocation for one that it had seen.
- **Cause.** The dates by the wall clocks were consulted only after an answer that took over a second.
- **Fix.** A routine publication always consults them for an urgent decision.
- **Test.** The script.
- **Cost.** A runner whose clock is slow is refused once if it starts within that error of a revocation, unless it
  [has read the bucket's clock before](fast-colleagues-revocation-refused-the-next-job.md).
