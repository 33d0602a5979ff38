# A routine successor used up the reserve that a revocation needed

Script: `routine_successor_eats_revocations_reserve`. Of what is still open: `holder_that_missed_revocation_cannot_offer_it`.

- **Found by** a model that tested the fixes to links. c62db97 has it too.
- **How it showed.** A revocation of 7 bytes was followed by a routine release of 200 KB. A truck on a spent budget spent its
  reserve on the second, and had neither after 90 s.
- **Cause.** Every later release includes the revocation, so its payloads count as urgent. A holder that had the newest release active
  offered no other, and forgot the revocation's own once a later payload had the same bytes.
- **Fix.** A holder keeps the earliest release with the newest urgent version, the *shortcut*, and offers it on a link that has a budget
  or would need over a minute for what follows. While a budget holds back, it answers the first three requests for the newest with the
  shortcut alone, since a fast wire carries the whole reserve within a round trip. An asker that has a cheaper shortcut asks for the
  newest only if nobody gives that. One whose general bucket is not yet empty asks for no more of the newest than that holds.
- **Tried.** Sending the shortcut in place of the newest was rejected without being built: a truck that cannot use it would hear of nothing else.
- **What remains.** A holder that never had the revocation's own release, or has no room for it, cannot offer it. Nor does an earlier program.
  See [parcel-lacks-replaced-revocation.md](parcel-lacks-replaced-revocation.md).
- **Test.** `a_large_routine_release_leaves_...` and `a_shortcut_that_is_withheld_...` in `driftcast-core/tests/core/wires/budgets.rs`.
  The property in `wires/mod.rs` now draws such successors.
- **Cost.** One more release's payloads for each class, in room that is left. On such links, a statement more, and an activation between.
