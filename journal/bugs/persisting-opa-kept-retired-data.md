# An OPA that was down during a retirement kept the data from its disk

- **Scripts:** `persisting_opa_keeps_retired_data`, and `second_persisting_opa_keeps_retired_data`, which is expected to fail
- **Found by:** A model that tested the fixes to floors and beams.
- **How it showed:** An OPA with `persist: true` started after its class was retired. The data of the bundle, which had no roots, stayed.
- **Cause:** It sent no ETag, so it got the last empty bundle at once, and none of those that claim the data.
- **Fix:** `DATA/opa/CLASS@unswept` is there from when OPA gets a bundle without roots until it has been through the claims. Meanwhile an
  OPA that sends no ETag gets them too.
- **What failed:** Giving them at every start was dropped unbuilt. It would remove what OPA is given by its own API, for good.
- **Test:** The script, which needs a real OPA.
- **Cost:** An OPA that does not persist and starts after the retirement gets the claims once, as if it had been running. If two share a
  device, the one that starts after the other has been through them does not. No fix is possible for that one: its request is the same as
  that of the first after a restart, which may since have been given data under those keys.
