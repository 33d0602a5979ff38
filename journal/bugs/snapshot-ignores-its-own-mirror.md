# An issuer from a snapshot ignores what its own mirror shows

Script: `snapshot_signs_a_schedule_that_its_mirror_has_halted`. The bug is open.

- **Found by** a second reader of [the proof](../restored-snapshots.md) that such an issuer cannot know.
- **How it shows.** The mirror is on another disk, and has the halt of a schedule. The restored issuer reads that mirror, releases the cancelled bundle on its date, and passes `issuer status`.
- **Cause.** A writer reads the mirror's releases only to keep them in the head. It never gives them to its node, so the issuer does not hear them. The wait after a boot also counts only two-way links.
- **The fix that was not built.** The writer would import each release that its node lacks, and the wait after a boot would last until each mirror had been read.
  The import alone would lose the race with a date that has already passed. The wait needs a rule for a mirror that is out of reach, and for the one that `--serve` keeps in memory.
