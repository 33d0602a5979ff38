# A fast date let a stale halt beat a revocation

Script: `fast_date_lets_stale_halt_undo_revocation`.

- **Found by** a model that tested the fixes to the issuer.
- **How it showed.** While versions were ahead of the clock, a halt without the bucket won its conflict with a revocation.
- **Cause.** [Its urgent version](stale-halt-undoes-revocation.md) is no decision's, so it was dated by its counter, or else by the halt's own date.
- **Fix.** The halt states when that version was staged, in the field that dates an included revocation.
- **Test.** The script.
- **Cost.** A few bytes in the halt's statement, and in later ones until the next urgent release.
