# A gateway that caught up from a parcel could not offer a replaced revocation

Script: `holder_that_missed_revocation_spends_reserve`. And `holder_that_missed_revocation_cannot_offer_it`.

- **Found by** a model that tested the fixes to links.
- **How it showed.** A revocation of 7 bytes and then a routine release of 200 KB came out while a gateway was off. It caught up from a parcel.
  A truck on a spent budget then spent its reserve on the second, and had neither.
- **Cause.** Both kinds of export left the shortcut out.
- **Fix.** Both add it, after the newest release, if over 5 KB follow it. The importing device takes it as its in-between release, and so keeps it.
  The reserve is no longer spent in vain in any case: see [large-urgent-payload-empties-the-reserve.md](large-urgent-payload-empties-the-reserve.md).
- **What the fix broke at first.** Of two releases in hand, the shorter got the room. A device that had lost its floor could not activate that one, and
  with under four times the bundle as its cap it refused the import. An in-between release now gets only the room that a later one in hand leaves.
- **Tried.** Also admitting the newest's payloads before the in-between release, for caps below the stated 3.3 times the bundle. It only moved the failure to another cap.
- **What remains.** The issuer keeps the latest revocation beyond its 16 versions, but none across a rotation counts. An import into a device that only relays the class was not tried. A delegate's
  shortcut is in the delegate's own export only.
- **Test.** `parcels_bring_a_gateway_the_revocation_...` in `driftcast/tests/links/budgets.rs`, and `a_parcel_with_an_in_between_release_...` in
  `driftcast-core/tests/core/superseding.rs`.
- **Cost.** A parcel has one more release's steps. An import may activate the revocation just before the newest release, with its check and hooks.
  An empty device with a cap of under 3.3 times the bundle could import a release whose whole content had been replaced, and may now be refused room for it:
  a bundle of 3.2 MB at a cap of 10 MB, or from 8 MB after a lost floor. An earlier program lacks the rule about room.
