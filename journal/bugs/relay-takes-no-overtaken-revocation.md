# A unit that only relays a class fetched no revocation that had been overtaken

- **Found by** a model that tested fixes to beams, by reading. One that fixed beams showed it on the real programs.
- **How it showed.** A gateway had a revocation, and only the statement of a later release. A unit with `--class own` stood between it and two
  trucks, which had nothing after a minute. Without `--class` they had the revocation in seconds.
- **Cause.** Only a device that takes a class could lack an urgent version, so the unit took no in-between release, and dropped one that it had begun.
  Its history also forgot a revocation that was a checkpoint alone, once an urgent step named that checkpoint.
- **Fix.** `Class::carried` takes the active decision's place. The unit fetches the in-between release's last payload, in the room that the newest
  releases leave, and that is then enough for a stand-in. The history keeps it while no current release can be given. Adverts name the device's own
  classes first. The issuer's node is unchanged.
- **Also found by** a model that tested other fixes, with `relay_drops_revocation_behind_the_next`: the history's part.
- **Why `carried` never falls.** A unit that is short of room would otherwise fetch and evict the same payload for ever.
- **Tests.** In `stand_ins`: `it_fetches_a_revocation_whose_successor_is_withheld`, `it_finishes_a_revocation_that_is_overtaken` and
  `it_keeps_a_checkpoint_whose_urgent_step_is_withheld`, which failed without the fix.
- **Cost.** A unit may fetch a revocation beside its successor, and names relayed classes in its adverts.
- **Left.** A unit's requests were still ordinary traffic. See [the later fix](relay-fetches-revocation-as-routine.md).
