# A version number named the thief's decision too

Scripts: `rollback_after_theft_signs_thiefs_twin`, `trust_flag_covers_thiefs_class`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** The manual's `revoke --trust` and `rollback` signed a thief's bundle that shared a number with the operator's.
- **Cause.** `--trust` took every class that matched, and `rollback` the first release that did.
- **Fix.** A decision is named as `[CLASS=]VERSION[:SHA256]`. A name that fits two decisions, in any history or anywhere in the log, trusts neither, and
  `rollback` refuses it.
- **Test.** `a_number_that_two_decisions_share_...`, `a_rollback_refuses_a_number_...` and the drawn thefts in `driftcast-issuer/tests/issuer/thefts`.
- **Cost.** Both commands read the whole log. `Revocation::trusted` holds names, not versions.
- **Limit.** A bare number is unsafe if the thief has removed the operator's decision before this machine saw it, so the manual gives the exact form.
