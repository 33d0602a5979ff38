# A restart of a persisting OPA ended the alarm about a retired policy

- **Scripts:** `restart_of_persisting_opa_ends_alarm`
- **Found by:** A model that tested the fixes to the device.
- **How it showed:** An OPA with signatures and `persist: true` [refused a retirement](opa-refuses-unsigned-retirement.md). Restarted as the
  status advised, it loaded the policy from its disk, and `--max-age` passed.
- **Cause:** A request without `If-None-Match` was taken to show that OPA had nothing.
- **Fix:** Such a request ends no doubt, and a second in a row raises it. Only the ETag of an empty or current bundle ends it, or 15 minutes
  of silence. The status advises a restart without the bundle.
- **Test:** `a_device_is_not_healthy_while_opa_refuses_...`, whose OPA now persists, and the script.
- **Cost:** A restarted OPA that does not persist sends the same requests. So it also keeps the alarm up while it goes on asking for the class
  and refusing it, though it has no policy.
