# A rebuilt issuer's remedy conflicted with a release that it had heard

It cost a second command, and lost no revocation in silence.

- **Found by** the history explorer: seed 70133, and with rollouts 71003, 71202 and 71225. All four fail on 0.2.0 too.
- **How it shows.** An issuer is rebuilt or restored to before a rotation, which had left a class behind. It hears the new root, and then the class's old release.
  The operator publishes the class with `--urgent`, as told. Every device takes that, and `issuer status` then fails with a conflict between it and the old release.
  If the old one was a revocation, the devices that had it are also `disputed`. Under 0.2.0 they looked healthy.
- **Cause.** A root does not say whether it revoked the keys before it, so the old release may be a thief's. `learn_from_fleet` therefore keeps only the class's name, as a *leftover*,
  if the class has no history. The remedy cannot name a release that is not in the history. It also gives the class a history, so when the issuer's node shows the same release again,
  it is recorded as one that the remedy overlooked. In the other order, release before root, it is recorded at once and the remedy names it.
- **Is the explorer wrong?** No. It excuses a conflict with news that came after the remedy, and this release had reached the issuer's node before.
- **Also wrong.** Until the remedy, the status said that "a revoked key signed" the class, although the key may only have been rotated. It now says "replaced".
- **Options.**

  | Option | Trouble |
  |---|---|
  | Record the release at once | A long-revoked key could again [make up classes](long-revoked-key-alarms-a-rebuilt-issuer.md) that fail the status. |
  | Ignore old releases of a class that was a leftover | A forgotten revocation that is first heard after the remedy would raise no alarm. |
  | Keep the release with the leftover, and let the next urgent publication name it | Chosen. A machine of 0.2.0 drops it from the bucket, and the next spare puts it back. |

- **Fix.** The state keeps the highest such statement of each leftover class, unless its key is known to be revoked. An urgent publication adds it to the history in the same transaction, and prints which version it replaces.
  It takes only one that was there when the command began, so a release that comes later is still a conflict.
- **Test.** `a_rebuilt_issuers_remedy_names_the_release_that_it_had_set_aside`, which was an expected failure.
