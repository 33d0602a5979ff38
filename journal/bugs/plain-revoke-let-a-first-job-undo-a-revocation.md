# After a plain `revoke`, a class's first job undid a revocation

- **Found by** the history explorer's seed 95, once [a revocation of keys no longer excused everything](../stricter-checkers.md). That seed has `--overrule`,
  which may do this. The real programs did it without the flag too.
- **How it showed.** A machine that the log had not heard published a new class urgently. A plain `revoke` and a routine `publish` on the other machine both exited
  with 0, and a truck gave up the urgent release.
- **Cause.** A routine release claimed the last revocation of keys, unless the release before it had the blind spot that a plain `revoke` leaves. A class that the
  log lacked had no such release.
- **Fix.** The state records which revocations were plain, so nothing is inferred from blind spots. A routine release claims only one that overruled, or what the
  class's last release claimed. The truck keeps its release, and the issuer shows a conflict. If the issuer has already heard of the class, it refuses the job (seed 40000425).
- **Rejected.** Always refusing the job. Every new class would need `--urgent` for ever after a revocation.
- **Cost.** After a plain `revoke`, a thief's urgent release in a class that he made up goes only with `--urgent`.
- **Test.** `a_plain_revocation_of_keys_lets_no_job_undo_...` in the lab's `histories.rs`.
