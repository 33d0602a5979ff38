# A revocation from far away was refused for one that had ended

Script: `far_runner_is_refused_without_overlap`.

- **Found by** a model that tested the fixes to the issuer's history.
- **How it showed.** With a round trip of 600 ms, a revocation that began just after another had exited was refused, 4 times of 4.
- **Cause.** The fix that orders publications by the bucket's clock. A writer waited 100 ms beyond its commit, and a far reader
  cannot find that clock's tick so closely.
- **Fix.** After an urgent decision the writer waits a second.
- **Test.** The script.
- **Cost.** `publish --urgent` with a bucket exits 0.9 s later; its release is not delayed. A routine job from far away can still
  be refused once, as can a revocation over a slower path.
