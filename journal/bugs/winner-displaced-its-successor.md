# A winner that was signed again displaced its own successor

Script: `signed_again_winner_displaces_successor`.

- **Found by** the explorer, and then on the real programs by a model that tested the issuer.
- **How it showed.** A truck went back to a bundle that its own had replaced.
- **Cause.** The winner got a decision number above a successor of which its signer had not heard, and devices compared only numbers.
- **Fix.** A device refuses a restated decision that its release names, or of which that release must be an heir or a better rival:
  it has the same urgent version, which is the restated one's own, or else a later date.
- **Test.** The script, `tests/histories.rs` with one and two successors, and a promise of the exhaustive check.
- **What failed.** I hoped to drop the check's excuse for devices that disagree. But after a slow clock a routine loser can look just like an
  heir. Its holders then keep it, and `issuer status` fails until the class is published. The excuse is narrowed to that.
- **Cost.** That case. Earlier builds on devices still go back.
