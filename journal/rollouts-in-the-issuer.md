# Rollouts in the issuer

A rollout is a routine decision that repeats the general bundle and stages another in field 66. A device that runs the staged bundle
has a floor 64 above the statement's version and decision. The issuer must clear that floor with every later release, and must never
sign the staged bundle for everyone after it was cancelled.

## Where the history keeps a rollout

| Option | Verdict |
|---|---|
| A new field in `Mark` | Marks are packed in postcard, so every issuer's stored format would change. 3f2bd40 also compares each mark with its statement |
| A mark of its own for the staged release | Nothing names it in `replaces`, so it would be a second head, and a conflict |
| Read it from the kept statements, as the urgent dates are | Only live releases keep theirs. A conflict between a halt and a promotion needs the rollout that both replace |
| **A table beside the marks,** `History::staged` | Chosen. It is a JSON field that is left out while it is empty, and an entry lasts as long as its mark |

The log's lines store nothing new. A line has its statement already, under the attestation, and the rollout is read from that.

## Earlier issuers

3f2bd40 could sign a revocation between the general version and the staged one, which the audience would refuse. It would also reuse the
staged positions of the patch log, and drop field 66 in a rotation. So the state has format 5 while one of the log's live releases has a
rollout, and format 4 before and after. 3f2bd40 refuses format 5. Staging is refused while the same machine's daemon is an earlier program.

## A halt against a promotion that did not know of it

One machine halts without the bucket, and another then promotes. Both are routine, so the later one won, and the bundle came back.

| Option | Verdict |
|---|---|
| Make every halt urgent | A halt could then beat a real revocation from the other side |
| Give a promotion the rollout's issue time | The log and the ages would be wrong, and `next_version` would run ahead by a sixteenth of the rollout's length |
| **A head that carries a rollout on loses to one that ended it** | Chosen. It applies only where the urgent decisions are equal |

The first version of this rule looked at every rollout that both sides knew. The model check showed that an older, promoted one then
made the halt look like a revival too. Only the rollout at the fork counts.

Devices may run the promotion until the two machines meet. Only an urgent halt keeps those that have it from doing so.

## What is refused

| Case | Reason |
|---|---|
| Staging or promoting without the bucket, or during a conflict | The general bundle may be stale, and would go to the whole fleet as a new decision |
| Staging when the class's release was only heard, or may exist unheard | The same |
| A new stage while a due schedule is unsigned | The fleet runs the scheduled bundle, and would go back |
| The staged bundle again with no date, while its date is ahead | A forgotten option would release it early |
| A date over ten minutes past, unless the command is only run again | At first this was a warning, and a mistyped year released the bundle to everyone |
| `resume` during a rollout, without `--keep-rollouts` | It brought back a schedule that was cancelled after the backup, and said nothing of it |
| Any rollout in a panel's class | Approvers are shown one bundle, and nobody could sign the plain release on the date |

A routine publication of the general bytes leaves the rollout alone, so that an hourly job cannot halt it. Without a rollout, such a
publication signs a new version, as it always has.

A snapshot of the directory with its floor looks intact. If it is from before a cancellation, and its daemon hears no neighbour in its
first 5 s or before the date, it signs the cancelled bundle. Devices refuse that only if they have an urgent cancellation.

## Thieves

- A thief's rollout has the honest bundle's hash in its mark, so an operator could be led to trust it. `revoke` therefore ends every
  rollout of the issuer's key, the operator's own too. Where it only repeats a decision, it raises that above the staged one.
- A machine that completes a schedule from the bucket would have noted the bundle as its own, and `revoke` would have trusted it. A
  decision that takes a bundle over is now this machine's only if the one before it was.
- A thief can sign the issuer's own release with other terms, and leave its mark the same. Authorship and suspicion use a digest that
  covers the staged hash and the terms. A copy with the rollout removed raises no alarm; it can only keep a device on the general bundle.

## Other faults that tests found

- While the clock is behind the staged version, a widening and a halt after a restore get the same version and general hash, and so one
  id. The widening passed for a repeat of the halt, and the audience stayed. A repeat must now have the same date and urgent version.
- The audit refused an honest export, since it did not read the rollout back from the statement.
- A passing leap of the wall clock made the daemon sign a scheduled bundle early. Without a time service, it now goes by its lowest
  reading, carried on by the uptime. A slow clock that is set right then makes it late, until it is restarted, and it warns of that.
