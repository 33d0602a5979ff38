# What was opened for a revocation was spent on something else

Scripts: `old_urgent_release_eats_new_reserve`, `beam_spends_sealed_share_before_payload` and `rotation_empties_sealed_bucket`, which Rust tests now cover.

- **Found by** a model that tested the links.
- **How it showed.** On a spent budget, a revocation of 1 to 5 KB did not arrive in 600 s. Its 35 KB went to a newcomer's 1 MB list that once had
  an urgent release, or to a beam's repeats while the payload was still on its way to the gateway. A rotation emptied the sealed bucket beforehand.
- **Cause.** Half of the sealed bucket joined the one reserve, for any urgent traffic, at each change in the sum of the urgent versions. A new
  root takes each class away until it is signed again, so the sum changed once for each. The root itself opened nothing.
- **Fix.** The meter opens a share for a root, or an urgent version that is above all that its class has had. The share names the lowest version
  that may spend it, and streams, requests and a beam's items ask for their own version's allowance. The newest share stays sealed until the
  reserve is empty. What is left of the one before moves to the reserve, and is still kept from older versions. A beam's item counts once its
  newest payload is whole, and its roots go with any share.
- **Tried.** On paper only. One share for the newest alone starves the first of two revocations. A share for each needs every frame to say whom it is for.
- **What remains.** For a newcomer's checkpoint in the revocation's own class, see
  [large-urgent-payload-empties-the-reserve.md](large-urgent-payload-empties-the-reserve.md). A share that finds the reserve full when the
  next one opens is sealed again. Reports, and statements on a wire, may use any share.
- **Test.** `a_beam_keeps_a_revocations_share_...` and `a_rotation_gets_one_share_...` in `driftcast-core/tests/core/reserves.rs`, and
  `an_old_urgent_release_cannot_spend_...` in `wires/budgets.rs` beside it.
- **Cost.** A budget's file has one more field, so an earlier program takes it for damaged. A revocation that comes while the reserve is full may now
  use its share later, which leaves less for the next.
