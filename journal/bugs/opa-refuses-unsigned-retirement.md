# An OPA that verifies signatures kept a retired policy, while all looked well

Script of what is still open: `verifying_opa_keeps_retired_policy`.

- **Found by** a model that read the code.
- **How it showed.** OPA 1.17 refused the empty bundle for want of `.signatures.json`, and kept its permits. `--max-age` exited with 0.
- **Cause.** The API offered the empty bundle, and never looked whether OPA took it.
- **Fix.** Only the silence is fixed. While OPA's `If-None-Match` shows a bundle that was removed, `--max-age` fails, status says why, and
  `retired_in_opa` raises the manual's alert. That outlasts the daemon, and ends when OPA takes a bundle or has not asked for 15 minutes.
- **Tried.** The device cannot take the policy out of force. OPA keeps its last bundle after any error, and accepts only a bundle
  that is signed with a key which Driftcast never has. To get round that check would defeat it, and data that went without its rules
  would open a door that has a list of revoked badges. A hook can restart OPA.
- **Test.** `a_device_is_not_healthy_while_opa_refuses_...` in `driftcast/tests/services/`, with the real OPA. The 15 minutes have none.
- **Cost.** The doubt also lasts from any retirement until OPA next asks. Requests do not say which OPA sent them, so beside several
  that have unloaded the class it can lapse until the one that has not asks again.
