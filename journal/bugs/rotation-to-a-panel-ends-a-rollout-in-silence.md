# A rotation to a panel ended a rollout in silence

Script: `rotation_to_a_panel_ends_a_rollout_in_silence`.

- **Found by** a model that tested earlier leads and fixes.
- **How it showed.** After `rotate --panel`, `promote` failed, and nothing had said that the rollout would end.
- **Cause.** Only a revocation of keys reported the rollouts that it ended.
- **Fix.** A rotation names each, and says what the stage's devices keep. A refusal could have stranded a root that its holders had signed.
- **Test.** The script.
- **Cost.** None.
