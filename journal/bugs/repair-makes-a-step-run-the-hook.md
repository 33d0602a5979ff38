# A repair made the next step of a rollout run the hook

Script: `repair_makes_a_step_run_the_hook`.

- **Found by** a model that tested rollouts.
- **How it showed.** A stage for other trucks ran the hook of a truck whose bundle had once been repaired.
- **Cause.** A repair keeps its version, so the version in a hook's record did not say whether it ran before the repair or after.
- **Fix.** Each repair gives `unchanged_since` a new value, and a hook remembers the one that it last ran under.
- **Test.** The script.
- **Cost.** None is known.
