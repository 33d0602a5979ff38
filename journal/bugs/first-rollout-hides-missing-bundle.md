# A first rollout cleared the alarm for a missing bundle

Script: `first_rollout_hides_missing_bundle`.

- **Found by** a model that tested rollouts.
- **How it showed.** A truck named a class and had no bundle of it. Once one was scheduled, `--max-age` passed.
- **Cause.** A first rollout's general release is a retirement, and status reported it as one.
- **Fix.** The store [lists the retirements that removed nothing](../none-yet.md), and status reports no removal for them. A class that the device names stays `empty`.
- **Test.** The script.
- **Cost.** The store keeps one more list. See [the account](../none-yet.md).
