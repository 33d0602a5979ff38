# Other machines confirm what a cut-off one has revoked

Scripts: `others_confirm_revoked_version` and `silent_standby_is_named_and_released`.

- **Found by** reading, and then on the real programs by a model that tested the issuer.
- **How it shows.** B revokes without the bucket. A truck that hears only A gets fresh confirmations of the old version.
- **Cause.** A heartbeat spoke for the bucket, and B had signed outside it.
- **Fix.** [A heartbeat waits](../roll-call.md) until every machine that may sign alone has answered.
- **What we got wrong.** To A, this run is the same as one in which B is switched off, and we concluded that no fix exists. But confirming nothing is right in both.
- **Cost.** A standby that crashes stops all confirmations, until it returns or is dismissed.
- **What is left.** A runner, or a machine that has stopped in good order, can still revoke unseen. It warns of that.
- **In the checker.** One run of `bench/promises.py --bucket` broke `urgent_stands` by this. A gateway that held the revocation was
  restored without its floor, while the standby, which had heard nothing, rotated and vouched for the release before it. The gateway had
  that one for 15 s. It kept no record by which to refuse, so the checker now allows this one case, until the machines have merged.
