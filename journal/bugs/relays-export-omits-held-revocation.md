# The export of a unit that only relays a class left out the revocation that it held

Script: `relays_export_omits_held_revocation`.

- **Found by** a model that tested the links.
- **How it showed.** Once the unit had heard of a later release, its parcel shrank from 46 KB to 516 bytes, and the command exited with 0.
- **Cause.** An export took nothing from a class's history.
- **Fix.** It includes the class's [stand-in](relays-beam-drops-held-revocation.md).
- **Test.** `stand_ins::its_export_has_the_revocation_after_a_restart_too`, which failed without the fix.
- **Cost.** A larger parcel.
