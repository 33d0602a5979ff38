# A lowered budget had no reserve

Script: `lowered_budget_has_no_reserve`.

- **Found by** a model that tested gateways.
- **How it showed.** 30 hours after its budget went from 20 MB to 1 MB, a truck could not fetch a revocation of 3 kB.
- **Cause.** Each bucket took over its old deficit. The reserve began deep in debt, and gets only a tenth of the refill.
- **Fix.** The general bucket takes over the small buckets' debts. The overdraft of one frame stays, or each restart would allow another.
- **Test.** The script, and `a_lowered_budget_owes_only_in_its_general_bucket`.
- **Cost.** Routine data may wait longer after a budget is lowered.
