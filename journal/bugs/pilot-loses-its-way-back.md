# A pilot lost the bytes of its way back

Script: `pilot_loses_its_way_back`.

- **Found by** a model that tested rollouts.
- **How it showed.** Another class's update evicted the general checkpoint, so a revocation of 7 bytes needed a megabyte that no beam sent.
- **Cause.** Routine releases got room before the way back did.
- **Fix.** [The same](pilot-has-no-room-for-a-revocation.md) as for its room.
- **Test.** The script.
- **Cost.** Under a tight cap, other classes' routine releases have less room on a pilot.
