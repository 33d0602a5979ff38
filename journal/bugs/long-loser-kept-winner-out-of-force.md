# A loser with many releases kept a conflict's winner out of force

Scripts: `long_loser_keeps_winner_out_of_force`, and `old_slow_revocation_keeps_winner_out_of_force`, which is open.

- **Found by** a model that fixed the issuer, by reading. c62db97 passes both scripts, since it believed whatever a bucket's writer made up.
- **How it showed.** A restore of the bucket lost a publication. A runner published 20 times, the last with a slow clock. The lost one won, but was
  never signed again: a truck kept the loser, and `issuer settle` exited with 1.
- **Cause.** Every rival that passed for the winner's heir had to be shown apart from it by an unbroken chain of signed statements. A shelf keeps 16.
- **Fix.** Only the highest rival needs that proof. A device that holds a lower one would take the highest, and then the winner.
- **Test.** The first script, which failed before.
- **Still open.** The second script. The highest rival has a later date and a higher urgent version, just as a true heir has, and the chain that would
  tell them apart is off the shelf. `issuer status` fails until the class is published again.
- **Considered for it, and not built.** Keeping the latest urgent statement is unsound: a later release may have joined both sides, and a forger could then
  bring the settled conflict back. Keeping 64 statements would add tens of kilobytes to every publication, and only move the limit.
- **Cost.** If a slow clock has dated a class's newest release before an ancestor, a forger in the bucket can have that ancestor signed above it.
  That already worked, unless the machine knew a release between the two with the ancestor's urgent version and a later date.
