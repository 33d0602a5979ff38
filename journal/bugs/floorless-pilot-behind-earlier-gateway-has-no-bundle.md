# A pilot without its floor has no bundle behind an earlier gateway

Script: `floorless_pilot_behind_earlier_gateway_has_no_bundle`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** The gateway relays no staged bundle, and the truck refuses the general one that it ran before.
- **Cause.** The truck may have had the staged version, which is higher.
- **Not built.** Taking the general release after a minute, or because the data shows it. Take a second truck whose data is saved at the same moment. It gets the staged bundle from another neighbour, has its data put back from the snapshot, and loses its floor. Both start from the same bytes and hear the same statements, so either rule takes the second truck's version back. `a_member_without_its_floor_waits_for_a_heartbeat_and_takes_nothing_below_the_staged_release` forbids that. Only the operator knows which truck it is, and says so by `device adopt`.
- **Ended** when [programs before 0.2.0 lost their support](../older-programs.md). The script went with it.
