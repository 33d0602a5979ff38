# A carrier does not hand on a delegate's heartbeat by itself

- **Scripts:** `delegates_heartbeat_is_not_carried`
- **Found by:** A model that tested the fixes to the store.
- **How it showed:** A device without its floor stood beside a carrier that held the delegate's fresh heartbeat, and its class stayed `waiting`.
- **Cause:** A delegate's heartbeat is given only with a newer one of the issuer's. A one-way link sent it only with one of the issuer's.
- **Fix:** Open. Only the one-way link is mended, which the script shows with `--beam`.
- **What failed:** Nothing was built. An advert does not tell a waiting device from one that is fetching, so answering would cost airtime in every transfer.
