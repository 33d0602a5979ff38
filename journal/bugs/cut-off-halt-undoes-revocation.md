# A halt without the bucket undid a revocation

Script: `cut_off_halt_undoes_revocation`.

- **Found by** a model that tested rollouts.
- **How it showed.** A machine that had last seen a halted rollout was asked to halt urgently. It signed its stale bundle, and a truck gave up a later revocation.
- **Cause.** A halt after a halt was taken for the same command run again, although the cache could be of any age.
- **Fix.** A machine that is cut off refuses a halt if it knows of no standing rollout.
- **Test.** The script.
- **Cost.** A halt that is run twice during an outage fails the second time.
