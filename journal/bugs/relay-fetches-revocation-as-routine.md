# A unit that only relays a class fetched its revocation last, and never from a reserve

Scripts: `relay_fetches_revocation_after_routine_bundle`, `metered_relay_never_fetches_revocation`.

- **Found by** a model that checked a record under load.
- **How it showed.** A unit with `--class signs` stood between the issuer and a truck, on 4 kbit/s. A revocation of 400 bytes waited for a
  routine 2 MB, which takes over an hour. With a spent budget it was not fetched at all, though the reserve was full.
- **Cause.** The plan asked for every relayed payload as carried traffic, after all else.
- **Fix.** `Carried` notes the last release that the unit could pass on, and gives the ways from there. `plan/relayed.rs` gives such a way
  room before other relayed payloads, and asks for it as urgent, after the unit's own revocations. Jobs and a full disk treat it as before.
- **Designs that were dropped.**
  - Treating the whole way as a taker does. Nearly every class has had some revocation, so a new sensor would fetch megabytes for nobody
    before its own first bundle. So a payload of over 32 KB waits for a shorter one of the device's own.
  - Judging by the revocation's age. That needs clocks, and fails a unit that was off for a day.
  - Counting a release as carried once its last payload is whole. A small routine step then passes for the revocation before it.
- **Tests.** In `mere_relays`: `it_goes_ahead_of_a_routine_bundle_that_is_on_its_way`, `a_spent_budgets_reserve_pays_for_it` and
  `it_has_room_before_a_routine_bundle_that_is_only_relayed`, which failed without the fix. Two others guard the unit's own classes.
  Both scripts now end in 2 s or less.
- **Cost.** Relayed revocations draw on a budget's reserve, also on a device with nobody behind it, and leave less for its own. Its routine
  updates wait for them.
