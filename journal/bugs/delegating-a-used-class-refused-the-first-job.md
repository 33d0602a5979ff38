# Delegating a used class refused the first job

Script: `delegating_a_used_class_refuses_first_job`.

- **Found by** a model that tested the fixes to the issuer.
- **How it showed.** "Delegate a class" failed at its `publish` if the class had ever had an urgent release. The error pointed to
  `issuer status`, which showed nothing.
- **Cause.** The delegate has only overheard that release, so a routine job is refused. The steps did not say so.
- **Fix.** The steps publish with `--urgent` the first time, and the error names a handover as a cause.
- **Rejected.** Letting the job pass if routine releases have followed. The delegate's bundle may still lack the revocation.
- **Test.** None is new, and the script is not kept, since it follows the old steps. `a_routine_job_that_takes_a_delegated_class_over_...`
  in the issuer's `tests/forgotten.rs` requires the refusal.
