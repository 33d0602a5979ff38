# After a kill in an activation, status showed no bundle

Script: `killed_activation_shows_no_bundle`. Test: `inspect_changes_nothing_and_reports_only_what_a_program_can_read`.

- **Found by** the record of clients under faults.
- **How it showed.** The daemon died after it had written the floor, and before it had renamed the bundle into `active/`. With no daemon, `device status` said `recovering`, gave no version,
  and named as missing a revocation that both bundles include. The next start ended it.
- **Cause.** Inspection compared `active/` only with the floor.
- **Fix.** If the floor's bundle is staged and sound, inspection looks for the earlier release whose bytes are in `active/`, and reports that. The class is `fetching`.
- **Not built:** counting the staged bundle as active, as recovery does. That was the first idea, and it passes the script. But programs still read the old file, so status would call a revocation in force that is not.
- **A stricter test.** It used to accept `recovering` at some points of an activation, and now requires the version that a program reads at all of them.
