# An audit trail that an earlier program cannot spoil

## The problem

On 3f2bd40, with file access and no key, an urgent line was deleted from the catalog and the floor, and another was altered. `issuer log` and
`issuer status` exited 0. A hash chain is the obvious cure. The hard part is that honest logs are not one chain: machines publish apart
during an outage, issuers are restored, and 3f2bd40 may share the directory or the bucket. Only the chosen options were built, unless a table says otherwise.

## Where an attestation is kept

3f2bd40 drops every unknown field when it writes the catalog or a floor, and a page that it turns stays so for good.

| Option | Result |
|---|---|
| A field of the line, as the statement was | One heartbeat of the earlier program, on a shared directory, erases every signature. An honest log would fail. |
| A new format number | An earlier standby could no longer revoke. |
| A file for each line | One more write before each commit, and the earlier program does not carry such files into a new bucket. |
| Behind `key`, which the earlier table cuts to 8 characters | That program compares `key` to tell whose log it has, so a delegate could miss a theft. |
| Behind `machine` (chosen) | It is committed with its release, and outlives every merge, page and move. The earlier `issuer log` prints a very wide column. |

## The shape of the chain

One parent for each line would make an outage a fork that someone must sign again. So a line names every line that nothing names yet, as a
merge in Git does. The first names all of the old lines, those in pages by one hash a page. An urgent line reads no page from a bucket, and leaves that to the next.
Two lines on different branches could still change places unnoticed, so the export has one order, which the audit computes again.

## Telling an earlier program's line from a stripped one

| Option | Result |
|---|---|
| Refuse a line without an attestation after the first that has one | An honest machine of 3f2bd40 fails the audit. |
| Let the trust file say from when the log is chained | It speaks only of lines older than itself, and most are written by `init`. |
| Mark the stamp's nonce | It costs no byte, but nothing signs it. Anyone can remove the mark, or put it on an honest old release. |
| Mark the release, from the fleet's first note on | Built first, since it leaves the air alone for other fleets. In those, changing the last line's machine passed the audit. |
| Mark every release (chosen) | Two bytes, or a computed 4 ms at 4 kbps. |

The two bytes deal the simulator's seeds afresh. With them alone, `sleepy-sensors` had a mean C99 of 23.2 s over seeds 1 to 8, against 23.7 s. Its seed 1
rose from 25.0 to 27.3 s, over its ceiling, and gave 21.0 s once other changes had been merged. The other 36 short cases kept theirs.

A made-up line is the opposite trick. The history keeps each class's last release, so a real earlier program leaves at least one signed release
without the mark. The next attestation says that it verified that release. Lines above the highest such release are refused.

## What I got wrong at first

- **An honest line launders the edit before it.** With the last line deleted the chain is whole, and the next line continues it. So the audit also
  follows each release's own `replaces`. A stripped last line was laundered likewise, once its release had left the history. The next signer now names it.
- **A signature does not prove all that it follows.** A rotation signs once, which saves 64 signatures on a token with 64 classes. If any later signature
  counted for an unsigned line, a forger could append one and wait. The last line lists its fellows.
- **An alarm needs an end,** or one edit fails `issuer status` for good. An acknowledgement names each fault, so a later one raises the alarm again.
- **A line that does not parse made the whole catalog unreadable,** which stopped revocations. It is now left out, and the chain misses it.

## Cost

These were measured once, with tiny bundles, on a busy machine. The times are processor time.

| | 3f2bd40 | with statements | with attestations |
|---|---|---|---|
| A catalog of 120 lines | 55 KB | 85 KB | 105 KB |

An export of 2,000 lines has 2.6 MB. Its audit takes 0.36 s and 21 MB, and `issuer status` takes 0.27 s, since it checks every line too. At 40 lines a day
that is a computed 2 s more each year, spread over all cores. A publication takes one more signature.

## Tests

`tests/issuer/audit/`, the fuzz target `trails`, and `tests/faults/audit/`, which runs all four earlier programs.
