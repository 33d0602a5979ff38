# What a rebuilt issuer may publish, and what a new root overrules

## The problem

The runbook for a lost disk was `join`, `rotate`, `publish`. With a trust file from the last rotation and a revocation since, those
three commands exited with 0 and took the revocation off a truck. Both statuses still passed 100 s later. A model that triaged the known
issues found it, on the real programs.

Three rules each looked safe alone:

- A restored issuer could publish anything, since "a device keeps a forgotten urgent release".
- Any decision under a later root could go back in the urgent version, since that is how a thief is overruled.
- A device reported nothing that a later root displaced, since a revoked key could then raise alarms for ever.

The last two took every root for a revocation, because a root does not say which it is. Both checkers had the same excuse, so neither
saw the fault. The threat model called it unavoidable.

## The issuer refuses

| Option | Result |
|---|---|
| Refuse only after a rotation, as devices protect themselves within an epoch | A truck that had not yet got the revocation takes the routine release, and heartbeats confirm it |
| Refuse until a gateway has been heard | The gateway may be the one device that missed the revocation |
| Allow the very bundle that the trust file lists (before) | That is the stale bundle |
| Refuse while the class may have a release that the log lacks (chosen) | One `--urgent` for each class, after each restore |

"May lack" has three causes: a restore that the floor shows, a root that this log did not make, and a delegate with an empty log whose key an
earlier root listed. All of the refusals are in `publish/routine.rs`.

The cost falls on new classes too, since a restored issuer cannot know that a name is new. That lasts until `issuer resume`. With a bucket, one
lost floor on a machine with the heartbeat key stops every scheduled job until somebody looks. The first release also goes
ahead of other traffic.

A new delegate's first routine release used to be made urgent, "so that every device would take it". That let a rebuilt delegate's job undo its own
revocation, with only an alarm. The precaution and its field are gone: the release is routine, and a device that has a revocation keeps it.

## The device keeps and reports

A snapshot of a whole disk looks intact, and so does a machine whose partner revoked during an outage. No refusal helps there.

| Option | Result |
|---|---|
| Only report what a later root displaced (built first) | The issuer's status fails, but the truck has opened the door by then. The checkers would still need their excuse |
| Never go back in the urgent version | An earlier issuer's routine release would stop overruling a thief, and that issuer ignores the report |
| Say in the root whether it revokes | Existing roots do not, and a holder with an earlier program signs what it cannot show |
| A blind spot on each class's first decision under a root | About 10 bytes in every release of a fleet that has ever rotated |
| The release names the last revocation of keys (chosen) | 3 bytes, and none in an urgent release unless keys were ever revoked |

With that field a device treats a key that was only replaced as it does the current one. It refuses a routine release that leaves the revocation out,
and reports an urgent one. Without the field, as from an earlier issuer, it gives way as before, and reports. An earlier device skips the field.

A delegate at first left the field out, since it does not know of every revocation of keys. A model that tested this then saw a delegate's job take
another signer's revocation off a truck after a plain rotation. So a delegate now says that no key was revoked. The cost is that only its urgent
release replaces a thief's urgent one, which is what `revoke` asks for anyway. The issuer shows a conflict until then.

The cost is that a thief whose key was only rotated away can raise a conflict. `issuer revoke` ends that. I first recorded each of his releases, and an urgent
publication then lost 200 races in a row. Only the first is recorded now.

## Plain `revoke`

It repeated each decision, so a device with a thief's later release kept that, and the command exited with 0. The real programs showed it at the first try.

| Option | Result |
|---|---|
| Always overrule | Undoes what a restored issuer forgot, and what another machine published without the bucket |
| Overrule only routine releases | The thief passes `--urgent` |
| Overrule where nothing suggests a gap in the log, and otherwise fail (chosen) | A restored snapshot that looks intact undoes its forgotten revocation |

That last case is two runs that no design can tell apart: the same disk, and a truck with an urgent release of the same key that the log lacks. So
the release of a plain `revoke` does not claim the revocation in its field. The truck gives way and reports, and the operator says whose release it was.
After a real theft that is one conflict to settle. `--overrule` claims it, and nothing is reported.

The new decision at first refused any publication that had begun before it, even an urgent one. The check of real daemons found that. A decision that a
revocation only makes again, with its bundle and its date, no longer counts as a change.

With a bucket, the log counts as whole only if no other machine holds a lane. A fleet with CI runners therefore gets exit 1, and is told to use `--overrule`.

That exit was at first only a message, and a model that tested it undid the other machine's revocation in two ways. Both exited with 0, and every status passed.

| What followed the plain `revoke` | Cause | Fix |
|---|---|---|
| `issuer status` on each machine and then `--overrule`, as the message said | The revocation had come into the log, but lost to what the first `revoke` had signed again | A class's last line is judged as if no key had been revoked, so the command asks for `--trust` |
| The next scheduled job | Its field named the revocation of keys, so trucks gave way and reported nothing | The issuer refuses it until the class is decided, as it does in a delegated class |

Leaving the field out of that job would also have kept the revocation, but only on upgraded trucks, and the job would have passed while they refused it.

## A second reading, by a model that wrote none of this

- **The snapshot's two runs hold.** The root key's note is the only record outside the snapshot, and no publication writes to it. The report was weaker than it sounded:
  a truck that was first heard after the class's next job had none to make. So a plain `revoke` now leaves a blind spot, which routine releases hand on. They claim a revocation of keys only after
  `--overrule`, or if the class's last release did. That costs each about 10 bytes until the next rotation, and the thief can raise conflicts until an urgent publication or `--overrule`.
- **An earlier gateway passes on no report across a rotation.** Behind one, an upgraded truck kept its revocation and failed its own status, an earlier truck gave
  it up, and `issuer status` passed. An urgent publication brought all three to one version. So gateways are upgraded first.
- **The ported scripts are as strict.** Each only adds a flag that the issuer now asks for, and three have a stricter verdict.

That reader also loosened both checkers, and a third accepted the changes, on the ground that they could hide only needless refusals. That was wrong.
Any revocation of keys excused a lost urgent release, which hid [a plain `revoke` that let a job undo one](bugs/plain-revoke-let-a-first-job-undo-a-revocation.md).
A job could pass beside a decision that was made again, even if its machine had never seen the original. [The checkers are strict again](stricter-checkers.md).
