# A publication replaced what was committed after its command began

Scripts: `slow_fsync_at_start_undoes_urgent`, `routine_waiting_for_lock_undoes_urgent`, `urgent_within_first_request_is_undone`,
`slow_answer_refuses_revocation`.

- **Found by** a model that tested the issuer.
- **How it showed.** After a slow fsync, a wait for the lock or a slow request, a routine job undid a revocation, and all
  commands exited with 0. An answer of 1.2 s also failed a revocation for an overlap that never was.
- **Cause.** The start was noted after files had been read. It was compared with when the other decision began, by guesses
  of one second and ten minutes.
- **Fix.** The start is read first, from the time since boot. Each decision is announced with its commit and dated after it:
  in the bucket's head by the bucket's clock, and in a file beside the floor by the machine's. Only what is dated before the
  start counts as seen. A writer waits until its date is surely past.
- **Test.** `tests/starts.rs`, and the exhaustive check. The slow answer has only its script as a test that fails without the fix.
- **What failed.** My first version dated all of a floor that was being upgraded as new, which refused a publication
  for nothing. A deadline inside the commit would spare the second write, but a delayed request can land after it.
- **Cost.** State format 4. With a bucket, each publication writes the head twice and exits 0.1 to about 1.1 s later; its release
  goes out no later. If a writer dies or stalls between its commit and its date, the next publication on a machine
  that has not seen that commit fails once, even if both are urgent. The test of stalled publishers now allows just that.
