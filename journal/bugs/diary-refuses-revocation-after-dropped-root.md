# A diary refused a revocation after a dropped root

Script: `diary_refuses_revocation_after_dropped_root`.

- **Found by** a model that tested the fixes to approvals.
- **How it showed.** A bundle was approved for a root that never came, and then published under the present one. The next revocation was refused without `--abandon`.
- **Cause.** The diary kept the first version, whose epoch outranked every later one.
- **Fix.** An urgent version whose bundle is signed again for an earlier root is ranked by its time alone, like an abandoned one. Dropping it was weighed, but it may have gone out, and abandoning the second would then forget both.
- **Test.** The script.
- **Cost.** None.
