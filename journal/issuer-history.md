# The issuer's history as a set that only grows

This replaces the tickets and the merge of `issuer-state.md`, and the doubt and the leap of `issuer-doubt.md`.

## The problem

On the real binary, a truck went from `DENY 17` back to `allow 17` after each of four ordinary mishaps, with every command
exiting 0: a routine job's slow first request, a job that overlapped a publication without the bucket, a restore with the
clock 5 s back, and `--unheard` followed by a second restore. A revocation without the bucket could also vanish from the log.

They had one cause. Order was a single number, chosen by a machine that may have forgotten something, and a merge kept the
higher number and dropped the rest. No explorer drew a bucket, and the oracle shared the issuer's belief that hearing one
neighbour is enough.

The class is now a multi-value register. Each decision names those that it replaces, replicas merge by union, and two
decisions of which neither knew the other are a conflict. Only the chosen option in each table below was built. The others
were rejected on the counter-examples given, so they have no figures.

## How a decision names what it replaces

| option | fault |
|---|---|
| version vectors | a restored machine reuses its own counter, which is the very mishap |
| only in the issuer's records | a release that is heard from the fleet has no links, and a writer of the bucket could forge them |
| the replaced version, signed | two machines that are ahead of the clock both choose the last version plus one |
| the version and 2 bytes of the hash, signed (chosen) | about 8 bytes on each release, or 16 ms at 4 kbps |

## How a set that only grows stays small

The head is written with every heartbeat. All ids would add about 100 KB a year at 40 releases a day. Reading the log's pages
during a merge is exact, but puts I/O into the function, and a page can be lost. So a replica keeps each class's last 64
decisions, and a chain that leads to a missing one is taken to hide every lower version, unless the urgent version shows that
one was left out. A heard release whose parents were never heard, and a release from before the field, needed that same rule.
The head is the same size after 204 releases as after 140.

## Which decision wins

| rule | fault |
|---|---|
| the higher urgent version | one fast clock in the past lets a forgotten release beat today's revocation |
| the later time of the newest urgent decision | a revocation from a slow clock loses to an heir of the urgent decision that it replaced |
| that time, pushed past its predecessor's | it is not signed, and one date in 2090 spoils it for good |
| all urgent decisions that each includes, latest first, compared as lists (chosen) | |

The lists cancel whatever both sides share, so a decision that includes more always wins, and times count only between
urgent decisions that really were concurrent. It is a total order, so three-way conflicts need nothing more.

A winner that devices would refuse gets a decision number just above its rival's, and in a later epoch it is written as a
repeat of that number. Had it taken the new epoch's version as its decision, it would have overruled every forgotten
revocation of the old epoch.

Signing again gave a writer of the bucket a new power: unlink the marks, and an old release looks like a winner. So the rival
must have a verified statement, and a rival that is later in version, urgent version and date is never outranked. The price is a
rare true conflict of that shape, which stays loud until the operator publishes.

## When a publication starts

A ticket cost a write, and was taken when the bucket first answered, which was the fault. The start is now the machine's own
floor, plus the bucket's first answer. Trusting only the floor would fail every machine without a daemon once. So an answer
within a second counts, except for what is dated inside that second, and a slower one counts only for what is ten minutes old.

## What is left of doubt

Nothing blocks a publication. A restored issuer still must not confirm a class, or a standby's truck calls a superseded version
fresh, so each restore leaves an id that a publication, a rotation or `resume` answers. These are sets too.

I first let a root key without a note vouch for the first epoch. But a key that rotated before notes existed, or a second copy
of it, has none either, and the earlier program refused in that case. It now also takes a neighbour, as it did then.

I expected a smaller crate. The states are fewer, but conflicts, revocations, the note and the reading of format 2 are new,
and without tests, keys, guards, stores and patch building the crate grew from 3,118 lines to 4,425.

## What the checks found

The exhaustive check passed at its first run, to depth 4. Its first version of the old rules proved little: two of them failed
in two steps merely because they had no alarm. Each must now be caught sending a device back, which takes 4 to 6 steps.
With all 57 steps, depth 4 has 2.6 million states. The smaller sets have 3.0 million at depth 7, and a rebuilt issuer 0.1 million at depth 6.

The random explorer, with a bucket and without its excuses for forks and meetings, found what the model leaves out:

- The issuer's node dropped an urgent release of the old epoch that a device kept against a repeat.
- A device that had lost its data kept its floor against a repeat, and told nobody.
- A release from an outage whose files were then restored away looked current. `issuer status` now fails if it was urgent.
- A winner that is signed again can displace its own routine successor from an outage, until the replicas merge. A device cannot
  tell a successor from a rival, since it sees one link of the chain. This stands as a limit.
- My own oracle asked too much. A device can defend only the one urgent version that its release names.

Three older failures of ages were two faults on devices. In two, a release had the same centisecond as a misdated one, and
inherited its unknown age. In the third, the device's clock and the issuer's were both 90 s fast, so the release did not seem
early, its arrival was not saved, and a restart and a correction made it younger. Every arrival is now saved, for one small
write for each release.

The first fault had two more forms, in seeds 648 and 108600: the misdated release had never become active, or had just been
replaced. Matching dates against every held release missed the second, since a date stays until the next release comes. A release
now gets its own arrival whenever its date is known and no held release has both that date and its bundle.
