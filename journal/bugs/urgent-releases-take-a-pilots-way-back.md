# Urgent releases took a pilot's way back

Script: `urgent_releases_take_a_pilots_way_back`.

- **Found by** a model that fixed rollouts, as a limit of [that fix](pilot-has-no-room-for-a-revocation.md).
- **How it showed.** A pilot refused a revocation of 7 bytes for want of room, which a truck outside the stage took.
- **Cause.** An outsider needs room for two bundles. A pilot needs the general checkpoint and its journal too, and urgent releases may take that room.
- **Fix.** If a way out of a stage does not fit, the plan keeps its payloads in memory, largest first, until it does. Jobs reach them through the same `Storage` calls. They return to the disk afterwards if there is room.
- **Test.** The script, and `crowded_pilot_cannot_fetch_its_way_back` for a link.
- **Not built.** Holding the room against urgent releases would refuse a real revocation for a possible one. Removing the staged bundle first would leave no policy after a power cut.
- **Cost.** Up to a quarter of the memory for jobs. A restart loses what was in memory.
- **What is left.** That share must hold 2.25 times the checkpoint (`small_crowded_pilot_has_no_way_back`). Beyond that, the issuer would have to sign a patch from the staged bundle.
