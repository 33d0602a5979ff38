# After a restore, the operator vouches for parcels and not for the floor

## The problem

A restored truck waits for a fresh heartbeat. One that has no link never hears one, since every parcel was signed before the command that reads it began.
So the runbook had the operator run `device adopt`, which believed the restored files, and then import a new parcel at once. That was a false statement which the
import was meant to repair, and it repaired only the classes that the parcel had. A delegate's [revoked bundle came back](bugs/parcel-runbook-revived-a-delegates-bundle.md),
and every command and probe passed. Between the two commands, every other revoked bundle was active too.

## Options

Only the last was built. The others were worked through on the script's story.

| Option | Why it lost or won |
|---|---|
| Warn in `issuer export` | Released, and wrong whenever the issuer has heard an earlier release of the delegate's. The issuer cannot know what it has missed. |
| Refuse `adopt` only once a start has found the floor restored | It keeps the command for a move as it was. But a restore that is followed directly by `adopt` has the same files as a move, and the import's own error advised just that. |
| `adopt` notes the time, and whatever is signed later is fresh | It needs no trust in the operator. But the parcel is made before the journey to the truck, so it would be too old, and the operator would reach for the flag that believes the floor. It also rests on the truck's clock. |
| `adopt` leaves a mark, and every later parcel counts as fresh | The operator's word would cover an old parcel that someone else imports a month later. |
| **`adopt --parcel` names the files, and their heartbeats count as fresh for that one command** | Chosen. Nothing new is stored, and the node's rules for a lost floor apply unchanged: a delegated class needs the issuer's heartbeat and each delegate's. |

The parcels are imported together because nobody saves a delegate's heartbeat, and one counts only beside the issuer's. A heartbeat counts only if it is still the
newest that the device has from its key. So a parcel that is older than the restored data vouches for nothing.

A bare `adopt` is refused. Letting it succeed and leave the classes waiting would have stripped every truck that an existing script moves to another disk, with exit status 0.
The flag for a move is called `--never-restored`, because that is what the operator asserts, and it also fits a floor that was made without `init`.

## A new file with old news

A model that tested this exported a parcel from a gateway that had been cut off. The file was new, as the runbook asked, but its heartbeat was from before the revocation, and the revoked bundle came back
(`adopt_believes_a_fresh_export_of_old_news`). I had taken the date of the export for the date of the heartbeat, which holds only for `issuer export`.

A limit on the heartbeat's age would not help: this one was seconds old, and an honest parcel may travel for days. So `device export` now marks its parcels, and `adopt` refuses those. The mark is a payload that no release
names, since 0.2.0 refuses a new field and passes over such a payload. Marking the issuer's parcels instead would have refused those of an issuer that still runs 0.2.0. A gateway of 0.2.0 makes no mark.

## What is left

The operator can name a parcel that is older than something which the truck had. The truck has lost exactly the record that would show this.
