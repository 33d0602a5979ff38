# Proving ancestry from signed statements

## The problem

With a bucket, the history's marks are not signed. The issuer signs a conflict's winner again above its rivals, and must never
do that above the winner's own heir. The only proof was on the shelves, which keep 16 versions, so the rule for when to ask for proof
was a guess, and each guess failed one of two scripts:

| Proof was asked for | What failed |
|---|---|
| every rival that passed for an heir | a loser with 20 releases kept the winner out of force |
| only the highest rival, if it looked like an heir | one made-up mark had an old bundle signed above its heir, and a truck went back. A slow revocation with 19 releases after it still kept the winner out of force |

## Options

| Option | Result |
|---|---|
| Demand a statement in the catalog's entries for each rival that is named | It stops the made-up mark. `long_loser_keeps_winner_out_of_force` and `upgrade_overturns_settled_conflict` then fail, since the entries have only the heads. A model that triaged the known issues ran this |
| Keep 64 statements on each shelf | Not built. It adds tens of kilobytes to every publication, and only moves the limit |
| Keep each statement in its line of the log | Chosen. The four scripts hold, and so does a losing side of 270 releases |

The rule is now one: the statements alone must give the same winner. That covers a made-up link, and also a made-up urgent parent by
which a true loser would win, which the old proof of "made apart" did not. A withheld statement leaves a gap, and a gap hides the winner.

A mark without a statement is not simply fatal. The commonest conflict is a revocation from an outage against many routine releases,
and their urgent version shows that they lack it. Those need no page, so a bucket that gives no page still lets that revocation through.

## No new format

`audit-trail.md` has since moved the statement to where the earlier program keeps it.

A statement is an optional field of a line, so the state is still format 4. A higher number would have stopped every machine of 3f2bd40 at the first
write of a newer one, and a standby that cannot revoke is worse than a line without proof. That program drops the field when it writes the catalog,
and a newer machine puts back those that its floor has. In a run of 140 publications that the two programs made in turn, both printed the same log, and
three rounds of `issuer status` on each wrote nothing. Pages never change, so one that the earlier program turned has no statements for good.

A line is the place to add a hash of the line before, or a signed note. The statement is kept whole and not by reference, so a page can be checked with only a trust file.

## Cost

- A line grows from 421 to 740 bytes, for a small bundle with one patch. The catalog has 64 to 127 lines, so it grows by 20 to 41 KB, and every
  commit uploads it. With about 120 lines it is 95 KB in place of 58. I had expected 200 bytes a line. A later format could derive most of a line from its statement.
- A losing side of over 16 releases that an earlier program logged, with a slow clock in it, keeps the winner out of force until the class is published.
  So does a rival from a slow clock whose chain to the fork was never heard. `issuer status` fails in both cases. Without the statements, neither can be told from an edited catalog.
- A directory still believes its own marks. Whoever can write there has the keys.

## Tests

`tests/issuer/ancestry.rs`, the two forgers' tests in `history/tests.rs`, and the four scripts.
