# Recording a list's writers and readers

## The problem

A list promises that no acknowledged change is lost, that an addition wins, and that "clear" is never said wrongly. Its authors' explorers check that in virtual time.
A model that wrote none of the code was to check it on the real programs. [The record's notes](../tests/record/README.md#lists) have the claims.

## The design

| Choice | Why |
|---|---|
| Each id gets a story of one to six changes, and is then left alone | With a few hot ids, the end shows only the last change of each. Now one run judges some hundreds of races |
| The checker goes by when a removal's state was read, and never opens that state | It then shares no logic with the issuer. A removal may have seen an addition that began before that read ended, and surely saw one that was acknowledged before it began |
| A device may never clear what it has listed, unless someone has tried to remove it | The end state alone passed every run. Both bugs that the record found had healed by then |
| The issuers' faults come one at a time | Otherwise every copy of a change may be lost, and the checker would need excuses for that |

## What was found, and how

| Bug | Found by |
|---|---|
| A routine addition after an urgent removal was lost | reading the editor, and then a test of six lines |
| That addition could also be lost by a race with the removal's stamp | reading the signer. It was fixed before a program could show it |
| `list check` took the id `-h` for a request for help, and exited with 0 | reading |
| A restored issuer's next urgent addition cleared the ids that it had forgotten | reading, and then a script |
| A base that was signed without the bucket cleared the other machine's additions | the record, in its first run with a bucket |
| The fix for that let additions ride in the urgent part, and a machine that could not read that file dropped them | the record, in one of the first three runs after the fix |

The last one took four tries to reduce to a script. Nine sequences of outages held, and so did five in which a machine lost the bucket just after handing over its release, and six in which
the other could not read that release's files. It needs the last two together. The versions in the devices' logs showed the way, since each version's remainder by 64 tells which machine signed it, and whether that had the bucket.

After the last fix, three runs of 80 s held, with about 2,400 acknowledged requests, 48,000 lookups and 200 faults.

## False complaints

- **A device said "clear" while its status named a missing urgent version.** The status trails the lookup by some milliseconds. The claim now also needs the answer's version to be below the missing one.
- **After a lost spare, nothing agreed at the end.** An issuer without a bucket cannot tell that its directory is whole, and asks for `list resume`. The load's operator now runs that.

The record of bundles made three too. Its outages cut only a machine's last 60 connections, so one daemon kept its bucket, and rightly reported no conflict.
It also faulted an import that refused a superseded release, and a full disk during which a class was retired.

## Clocks, thefts, secrets and a real S3 server

A second model read the lists' code, and added those to the record.

| Bug | Found by |
|---|---|
| A machine acknowledged changes under a key that had just been revoked, and 20 of 55 were lost with it | reading |
| After a snapshot, an old removal took back a new addition | reading |
| One change under a fast clock spent a quota until that clock's date | reading |
| A restored issuer whose clock had been fast let devices clear an id | reading, and then the record by itself |
| Each CI job made every reply's `ETag` longer, until a proxy refused it | reading |
| [A restored truck forgets what it gave up](bugs/restored-truck-forgets-what-it-gave-up.md) | the record |
| [After a theft, the alarm does not end](bugs/theft-leaves-a-lists-alarm.md) | the record |

**The first thief stole nothing.** His `list init` was refused, so his parcel had no list, and the runs passed with what was only a revocation of keys. That showed when no export had his id.
With a real thief the checker complained for under a second after each revocation, since a device had the new urgent part beside the thief's base. The runbook allows that, so the excuse now lasts until the device shows a true base.

**The record is not in CI.** Its faults fall at random moments, so it meets open bugs by chance. On an overloaded host the S3 server also takes over 2 s, and a sound machine then refuses a removal.
