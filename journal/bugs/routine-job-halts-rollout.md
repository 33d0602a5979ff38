# A routine job halted a rollout after one failed download

Script: `routine_job_halts_rollout`.

- **Found by** a model that tested rollouts.
- **How it showed.** A job published the unchanged general bundle, lost its connection for half a second, and signed a plain release.
- **Cause.** `has_payloads` took a failure for a loss, and a release that put back lost files left the rollout out.
- **Fix.** The failure is returned. A routine release that would only end a rollout is refused by [the check before signing](../one-check-before-signing.md).
- **Test.** The script.
- **Cost.** If the general bundle's payloads are really lost, publishing it takes `--urgent`, which halts the rollout.
