# A pilot had no room for a revocation

Script: `pilot_has_no_room_for_a_revocation`.

- **Found by** a model that tested the known issues.
- **How it showed.** Other classes grew, and the pilot could not take a revocation of 7 bytes.
- **Cause.** The room to return was tested only when the device entered the stage.
- **Fix.** While a device runs a staged bundle, a routine release of another class must fit beside the general payloads, and may grow only by what a return leaves. Urgent releases, and those that lead out of a staged bundle, are exempt.
- **Test.** The script.
- **Cost.** Under a tight cap, that routine release shows `no-room` until the rollout ends. An urgent release of another class can still take the way back, and a device still enters a stage without holding the general checkpoint.
