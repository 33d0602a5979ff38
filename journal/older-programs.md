# Stored files outlive the programs that wrote them

## The problem

Up to 0.2.0, any release could run beside any later one, share its bucket, and take its files back. Ten of that release's 93 known issues existed
only for that reason. The rule "never change a format" also bent each fix. The clock's state was saved as false dates, and a floor counted the times
that an older program had replaced it. The check of a release's key had an exception that the specification did not mention.

## The rule

This release works beside 0.2.0, and beside nothing older. No program has to read what a later one stored. What any release stored still opens.

So each piece of code about old programs got one question: does it read an old file, or does it expect an old program to run? The first kind stays.

## Fixtures came first

The fixtures covered the issuer's formats 1 to 3 and one device of format 1, and nothing that the last three releases wrote. Now each of the six
released programs has written an issuer and a device, with `crates/driftcast/tests/fixtures/write`. Each also printed its own log and status, and the
test compares this program's with those, so no expected value comes from the code under test. It then publishes, rotates and audits, in about 10 s.

A checkout copies the files, so the test begins with `issuer resume` and `device adopt`. That leaves out an upgrade in place, where the floor's
inode still counts. The fault scripts in which an old program only writes the files cover that, and all of them stay.

## What went

| Mechanism | It served | Now |
|---|---|---|
| Lost panels: an exception in `Trust::upholds`, two errors, an alarm and a repair in `rotate` | A rotation by 3f2bd40, which listed a panel as a delegate | A root means what it says. `issuer status` of 0.2.0 fails on such a root, and the upgrade step requires it to pass |
| `approve --unsealed`, and joining open parts in the proposal | Approvers and issuers of c853730 | A file with an open part is refused, so only `submit` ever joins parts |
| `--all-upgraded`, and a search of the whole log before a first rollout | Machines of 3f2bd40 on the bucket | Nothing |
| Three formats for a proposed root, and two for the state, chosen by content | Letting old programs read whatever was safe for them | Always the highest, which 0.2.0 reads |
| Asking the daemon which format it reads | A new command beside a daemon of c62db97 or 3f2bd40 | Nothing, since the daemon of 0.2.0 reads all of it |
| The floor's count of upgrades | A backup of hard links, with a downgrade after it | The number's place in the file is skipped |
| Nine of the clock's numbers among the heartbeats' dates | Going back without losing the clock | Format 4 of the notes is one plain structure |

The state could as well have stayed at format 4 throughout. Format 5 costs nothing more, and makes a forgotten runner of 3f2bd40 fail loudly. With 4
it would sign versions that a rollout's pilots refuse. No number does that for c853730 without also stopping 0.2.0.

The notes did not get shorter, since their old reader must stay. But it is now a file that nobody has to touch, and a new field is one line.

## What stays, and why

- **An attestation is still stored behind the machine's name.** A plain field looked like the obvious gain. But 0.2.0 drops the keys that it does not know
  whenever it writes the catalog, so it would strip every proof while it shares a bucket. The same goes for the layouts of a proposal and a class's history.
- **The audit still knows lines without attestations in the middle of a log.** Logs that 3f2bd40 and 0.2.0 wrote in turn exist, and must pass.
- **The lock on a store's directory** also decides on a full disk, where the private lock file cannot be made. Commands still ask the daemon's socket too,
  since a daemon that may not open that file has locked only the directory.
- **The issuer still signs a plain release on a schedule's date.** That began as a service to 3f2bd40. But it also ends the rollout, and without it a later
  halt or `revoke` would take the fleet back to the general bundle.

Three more comments blamed old programs for cases that today's program has too: a `current` class with a note, a stale copy of a waiting revocation of keys,
and a gateway that lists no retirement. Deleting by comment would have lost those checks.

## Scripts

These tested only a downgrade, or a program before 0.2.0 that runs beside this one, and are deleted:
`earlier_rotation_lets_one_key_sign_for_a_panel`, `issuer_signs_a_lost_panels_class_without_end`, `panel_comes_back_after_one_key_signed`,
`earlier_programs_root_is_signed_without_panel`, `init_ignores_lock_of_earlier_daemon`, `floorless_pilot_behind_earlier_gateway_has_no_bundle`,
`group_breaks_import_after_downgrade`, `rollout_overlooks_a_quiet_earlier_issuer` and `linked_floor_is_replaced_by_earlier_release`.
`earlier_program_drops_a_panel` was ported as `panels_release_outlasts_new_keys`, which keeps the part of its story that needs no older program.

The new `machines_of_a_bucket_are_upgraded_in_turn` plays the upgrade itself. The other stories of a mixed fleet now use 0.2.0, and the checker of promises excuses that release nothing.
 Several used to accept a refusal or a warning, and now require delivery.
Where an old device must first get a bundle over a wire, an issuer's daemon of 0.2.0 serves it, since that talks to both sides of the upgrade.
