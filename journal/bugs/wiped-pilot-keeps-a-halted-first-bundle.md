# A pilot that lost its data and floor kept a halted first bundle

Script: `wiped_pilot_keeps_a_halted_first_bundle`.

- **Found by** a model that fixed first rollouts.
- **How it showed.** Its hook was not told of the halt.
- **Cause.** Enrolled again, it looked like a new device, which was taken never to have had the bundle.
- **Fix.** A device that was enrolled after the rollout began [treats the halt as a removal](../none-yet.md). One that is enrolled again with a trust file from before the rollout needed [a further fix](wiped-pilot-with-an-old-trust-file-keeps-a-halted-bundle.md).
- **Test.** The script.
- **Cost.** A new device runs its hook, and gives OPA an empty bundle, for nothing.
