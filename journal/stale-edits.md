# Stale edits

## The problem

A model that tried the product as a user had five services each read a list, add an id and publish it. [Five of the fifteen acknowledged revocations were lost](bugs/stale-edit-undid-a-revocation.md), and every status passed.
The issuer refused publications that overlapped, which made this look safe. But it could only know when the command began, and not when its file was read.

There are two answers, since a caller can state the version but no existing job does.

## Naming the version

`--if-version` is checked against the very state that the commit replaces, and again after each lost race. It names a decision, so a rotation in between does not fail it.

| Case | Chosen | Rejected |
|---|---|---|
| A conflict | Every side must be named | Naming the winner would let a service's next round settle the conflict, and drop the loser's id in silence. |
| A restored issuer | Refused, unless `--unheard` is given | A service's loop would otherwise publish urgently over what was forgotten. A plain refusal would leave no way past the default check. |
| Without the bucket, or with a delegate | Compared with all that was heard; the rest becomes a conflict | Refusing the flag would leave no way to lift a ban and revoke in one file during an outage. |
| A schedule that is due | `get` gives the scheduled bundle | An edit of the general one would take the fleet back. |

## The default

The check runs once for each draft, and not for each retry, since a slow check would lose every race. The library's default is no check, as for the other guards, because a program that builds its file from its own records has no stale copy.

### What counts as reversing

Lines are compared as sets. For each urgent release among those kept, a line counts if the release added or removed it, the class still has that change, and the new file does not.
A three-way diff was rejected on paper: it depends on order, and has no bound on its time for a list that was sorted anew.

Refusing a revocation by mistake is nearly as bad as losing one, so most of the work went into files whose lines change by themselves.

| File | What plain lines would do | The rule |
|---|---|---|
| `deny 17`, and then `deny 18` | refuse | An edit shares over half of the shorter file's lines with the bundle before or after the revocation. |
| A date or a serial number in a heading | refuse every publication after a revocation | A line that is alone with its label, in all four files, may take a new value. |
| JSON on one line, as `opa build` writes it | miss everything | Values and items are lines, under their path. |
| Indented JSON, or a list in Rego | refuse, since the last item gains a comma | Separators do not count. |
| A list on one line, in Rego or YAML | miss, as a tester showed: it passed for a setting with a new value | The items between its brackets are lines. |
| `allowed: false` under many names | miss | An indented line is keyed by its headings. |
| A CRL in PEM | refuse, since its first lines stay and its last change | A block is one line. |

The first idea for headings was to excuse as many missing lines as the revocation had removed. That misses two services that both raise a serial number, or both prune the same expired id.

The patcher's unwrapping looked like the way into wrappers, but it leaves the last bytes of base64 undecoded and puts recipes among the lines. The decoders of the search for keys are used instead.

A stale and a fresh file were each saved again in 82 ways, as editors and spreadsheets do. No fresh one was refused. At first a stale one passed with semicolons, tabs or quotes between its fields, or with its JSON keys in another order, and those are now caught.
It still passes if every line has changed: by another format of dates, another column or order of columns, another Unicode form of a name on every line, or JSON that no longer parses.

An edit over another signer's revocation that was only overheard cannot be compared at all. A tester lost a revocation that way, so an edit of the issuer's own last bundle is then refused. Refusing every file there was tried with a count:
it would have stopped twelve more fault scripts, and the runbook for a stolen key. So a binary file, or a signer's first, still replaces such a revocation.

### Cost

These are dry runs on an 8 MB list after 15 revocations, on a host whose load was over 100, so the processor time is the figure to trust. Each was run twice.

| | Processor time | Peak memory |
|---|---|---|
| With `--if-version`, which compares nothing | 0.9 to 1.2 s | 63 MB |
| First version, with a hash set for each bundle | 4.6 to 5.1 s | 79 to 84 MB |
| Now, as text | 2.3 to 2.4 s | 77 MB |
| Now, as JSON | 2.9 to 3.2 s | 160 MB |
| Now, as gzip, which takes 4.8 to 5.1 s and 83 MB with `--if-version` | 6.5 to 6.6 s | 154 MB |

The gain came from three changes, which were not measured apart. An old bundle's lines are looked up only among the few that the new file changes. Likeness is judged from a sample, and labels are read only if a line was replaced.
A machine that has no copy of the old bundles patches each from the one before, and so expands one checkpoint and not sixteen.
