# A conflict's winner was never signed again

Script: `conflict_winner_never_signed_again`.

- **Found by** a model that tested the issuer.
- **How it showed.** After a slow clock, trucks kept the loser while `issuer status` named the winner.
- **Cause.** A guard against a writer of the bucket refused to outrank any rival that was later in version, urgent version and date.
- **Fix.** Such a rival is outranked if the signed statements on the shelves show that it did not replace the winner. A withheld
  statement can only hide the winner, so a writer gains nothing.
- **Test.** `tests/conflicts.rs`, and the forger's test in `history/tests.rs`.
- **Cost.** The shelves have 16 versions. A rival that is further from the fork stays in force, with the alarm.
