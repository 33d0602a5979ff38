# A step of the bucket's clock let a job undo a revocation

Script: `bucket_clock_step_lets_job_undo_revocation`.

- **Found by** a model that checked a record under load.
- **How it showed.** A routine job's first request took 2 s, a revocation committed meanwhile, and the bucket's clock stepped 5 s forward.
  The job replaced the revocation, and every command exited with 0. Two servers of one bucket whose clocks differ did the same.
- **Cause.** The job dated its start by the bucket's first answer, and compared that with a date from before the step.
- **Fix.** Each commit is also dated by its writer's wall clock. After a first answer of over a second, a decision counts as seen only if
  both dates are before the start.
- **Options that lost.** Comparing only the job's own clock with the bucket's misses a slow bucket that is set right. Refusing every slow
  job for 15 minutes after a revocation would refuse runners on slow lines for no cause. Neither was built.
- **Test.** `a_job_fails_for_a_revocation_that_came_since_it_began_although_the_buckets_clock_then_steps`.
- **Cost.** The catalog has up to 200 bytes more for each class. A slow job is refused once if its own clock, or the last writer's, is wrong.
  A step can still misplace a commit that falls within the second before a prompt answer.
