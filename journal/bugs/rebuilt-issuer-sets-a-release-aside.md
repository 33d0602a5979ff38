# A rebuilt issuer's remedy conflicts with a release that it had heard

This bug is open. It costs a second command, and loses no revocation in silence.

- **Found by** the history explorer: seed 70133, and with rollouts 71003, 71202 and 71225. All four fail on 0.2.0 too.
- **How it shows.** An issuer is rebuilt or restored to before a rotation, which had left a class behind. It hears the new root, and then the class's old release.
  The operator publishes the class with `--urgent`, as told. Every device takes that, and `issuer status` then fails with a conflict between it and the old release.
  If the old one was a revocation, the devices that had it are also `disputed`. Under 0.2.0 they looked healthy.
- **Cause.** A root does not say whether it revoked the keys before it, so the old release may be a thief's. `learn_from_fleet` therefore keeps only the class's name, as a *leftover*,
  if the class has no history. The remedy cannot name a release that is not in the history. It also gives the class a history, so when the issuer's node shows the same release again,
  it is recorded as one that the remedy overlooked. In the other order, release before root, it is recorded at once and the remedy names it.
- **Is the explorer wrong?** No. It excuses a conflict with news that came after the remedy, and this release had reached the issuer's node before.
- **Also wrong.** Until the remedy, the status says that "a revoked key signed" the class, although the key may only have been rotated.
- **The way out.** Publish the class with `--urgent` once more.
- **Options, none built.**

  | Option | Trouble |
  |---|---|
  | Record the release at once | A long-revoked key could again [make up classes](long-revoked-key-alarms-a-rebuilt-issuer.md) that fail the status. |
  | Ignore old releases of a class that was a leftover | A forgotten revocation that is first heard after the remedy would raise no alarm. |
  | Keep the release's mark with the leftover, show it, and let the next urgent publication name it | This looks right. It changes the stored state, which machines of 0.2.0 share. |

- **Tests.** `a_rebuilt_issuers_remedy_conflicts_...` in the lab's `open_bugs.rs` is expected to fail. `a_second_urgent_publication_ends_...` in `histories.rs` checks the way out.
