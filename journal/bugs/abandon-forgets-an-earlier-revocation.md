# Abandoning one revocation forgot an earlier one

Script: `abandon_forgets_an_earlier_revocation`.

- **Found by** a model that tested approvals.
- **How it showed.** `--abandon` of a revocation that was given up let a restored issuer's proposal undo a published one.
- **Cause.** The diary had one urgent version for each class, and abandoning removed it.
- **Fix.** The diary keeps every urgent version. A proposal is refused unless each that it skips is named, and naming one removes nothing. A
  floor that no flag lifts would have left a restored issuer unable to revoke.
- **Test.** The script, and `abandoning_a_revocation_excuses_only_that_one_and_forgets_none`.
- **Cost.** The diary grows by about 150 bytes for each revocation. An earlier program reads it, and drops the added fields when it writes.
