# A carrier did not hand on a delegate's heartbeat by itself

- **Scripts:** `delegates_heartbeat_is_not_carried`, also with `--beam`
- **Found by:** A model that tested the fixes to the store.
- **How it showed:** A device without its floor stood beside a carrier that held the delegate's fresh heartbeat, and its class stayed `waiting`.
- **Cause:** A delegate's heartbeat was given only with a newer one of the issuer's, since no advert could ask for it. A one-way link sent
  it only with one of the issuer's.
- **Fix:** A waiting device's advert names the delegates that it awaits, and the time of its start. A neighbour answers with those of their
  heartbeats that are dated later.
- **What failed:** Nothing failed. Answering every device that is behind would have cost airtime in every transfer.
- **Test:** `a_relay_passes_a_delegates_heartbeat_on_with_or_after_the_issuers_on_every_kind_of_link`. The script stays, for the real programs.
- **Cost:** About nine bytes in the adverts of such a device, which then name one lacking class at a time. Earlier programs skip the field.
