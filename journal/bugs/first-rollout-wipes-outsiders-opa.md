# A first rollout wiped OPA outside its stage

Script: `first_rollout_wipes_outsiders_opa`.

- **Found by** a model that tested rollouts.
- **How it showed.** OPA got an empty bundle that claimed all data, and lost its local rules and data.
- **Cause.** A first rollout's general release is a retirement, and status reported it as one.
- **Fix.** The store [lists the retirements that removed nothing](../none-yet.md), and status reports no removal for them.
- **Test.** The script.
- **Cost.** The store keeps one more list. See [the account](../none-yet.md).
