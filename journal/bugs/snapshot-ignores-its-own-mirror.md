# An issuer from a snapshot ignored what its own mirror showed

Scripts: `snapshot_signs_a_schedule_that_its_mirror_has_halted` and `snapshot_signs_a_schedule_before_its_mirror_answers`. Both fail without the fix.
`bad_mirrors_hold_a_schedule` checks the fix's limits.

- **Found by** a second reader of [the proof](../restored-snapshots.md) that such an issuer cannot know.
- **How it showed.** The mirror was on another disk, and had the halt of a schedule. The restored issuer read that mirror, released the cancelled bundle on its date, and passed `issuer status`.
- **Cause.** A writer read the mirror's releases only to keep them in the head, so the issuer never heard them.
- **Fix.** The issuer adopts a mirror's release if it is later than a schedule in force. A date waits for each mirror's first reading, for up to 60 s after the start.
  [The decision](../restored-snapshots.md#a-mirror-as-a-witness) has the other options, and the cases that remain.
- **A wrong guess.** The first plan was to give the releases to the node, as a link does. That would have let a thief's release in one mirror take its class off the issuer's beams.
