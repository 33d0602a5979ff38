# An old revocation kept a rollback behind routine news

Test: `an_old_revocation_leaves_a_rollback_past_an_unknown_bundle_ahead_of_routine_news`.

- **Found by** a model that read the fixes to beams.
- **How it showed.** A rollback went past a bundle and a step that the sender never had. Another class had had a revocation three days before.
  A truck with only the wrong bundle waited behind routine news for over ten minutes.
- **Cause.** The sender [guesses](small-rollback-beams-its-checkpoint-as-urgent.md) that trucks need the whole bundle, unless another class has a revocation.
  A class keeps its urgent version for ever, so one revocation ended all guessing.
- **Fix.** Only a revocation under two hours old counts. No older one has a claim of its own.
- **Cost.** A wrong guess can now slow a revocation that is over two hours old, as routine news already could.
