# A loser with many releases kept a conflict's winner out of force

Scripts: `long_loser_keeps_winner_out_of_force`, `old_slow_revocation_keeps_winner_out_of_force` and `edited_catalog_signs_old_bundle_above_its_heir`.

- **Found by** a model that fixed the issuer, by reading. c62db97 passes the first two, since it believed whatever a bucket's writer made up.
- **How it showed.** A restore of the bucket lost a publication. A runner published 20 times, the last with a slow clock. The lost one won, but was
  never signed again: a truck kept the loser, and `issuer settle` exited with 1.
- **Cause.** Every rival that passed for the winner's heir had to be shown apart from it by an unbroken chain of signed statements. A shelf keeps 16.
- **A fix that failed.** Only the highest rival needed that proof, since a device that holds a lower one would take the highest, and then the winner. It does not if the
  highest lacks its urgent version. So one unsigned mark had the issuer sign an old bundle again, naming its true heir, and a truck went back: the third script.
  The second still failed too, since its highest rival has a later date and a higher urgent version, just as a true heir has.
- **Also considered.** Keeping the latest urgent statement is unsound: a later release may have joined both sides, and a forger could then
  bring the settled conflict back.
- **Fix.** The log keeps every statement: see [signed-ancestry.md](../signed-ancestry.md).
