# An OPA that verifies signatures kept a retired policy

Scripts: `verifying_opa_keeps_retired_policy`, `restart_of_persisting_opa_ends_alarm`, `restarted_opa_raises_false_alarm`.

- **Found by** a model that read the code, and then by two that tested the fixes.
- **How it showed.** OPA 1.17 refused the empty bundle for want of `.signatures.json`, and kept its permits. `--max-age` exited with 0.
- **Cause.** A device has no key with which to sign for OPA, and never looked whether OPA took the empty bundle.
- **First fix.** Only an alarm, from OPA's `If-None-Match`. It took a request without one to show that OPA had nothing, so the restart of a
  persisting OPA ended it. The next version counted a stopped OPA's long poll as a refusal, and raised it falsely.
- **Fix.** The retirement [carries an empty bundle that the operator signed](../opa-retirements.md). The alarm stays, for a wrong key or a class that
  `--class` no longer names.
- **Test.** The scripts, `a_signed_class_is_retired_only_with_...` in the issuer's tests, and `a_device_is_not_healthy_while_opa_refuses_a_retirement_...`.
- **Cost.** `retire` needs `--empty-bundle` for such a class. A restarted OPA that does not persist keeps the alarm up while it refuses, though it has no policy.
