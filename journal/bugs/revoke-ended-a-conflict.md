# A plain `revoke` ended an open conflict

Script: `revoke_ends_an_unsettled_conflict`.

- **Found by** a model that tested the issuer's history.
- **How it showed.** Status passed afterwards, and the fleet lacked the revocation that had lost.
- **Cause.** The decision that `revoke` makes again names every side as replaced.
- **Fix.** The losers stay on record as bypassed, as after a routine job. See [the account](../evidence-only-grows.md).
- **Not chosen.** Leaving the class unsigned would keep a thief's bundle on devices until the operator had published it.
- **Test.** The script.
- **Cost.** An alarm lasts until an operator answers it. See [the account](../evidence-only-grows.md).
