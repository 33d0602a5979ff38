# A machine that has lost its spare replaces an overheard revocation

Scripts: `doubted_machine_replaces_an_overheard_revocation`, `doubted_machine_with_its_bucket_replaces_an_outage_revocation`.
Test: `a_machine_that_has_lost_its_floor_does_not_take_a_revocation_from_an_outage_for_a_forgotten_one`.

- **Found by** a model that checked a record of a fleet under load, in which a lost spare happened to come just before an outage.
- **How it shows.** A machine of a bucket loses its spare, or is restored. Another revokes, and the first overhears that and revokes too, while one of the two is without the bucket.
  Trucks give up the first revocation, and no status fails. The only sign is a note that the issuer was restored.
- **Cause.** A machine in doubt takes a release of its own key for one that it has forgotten (`may_be_forgotten` in `replica/hearing.rs`). `publish/overheard.rs` left
  a conflict only with a stranger's release, so this one became a parent.
- **Fix, if the hearer is without the bucket.** It takes a forgotten release for an overheard one too. Both machines then report the conflict, and the truck fails `--max-age`.
- **A wrong guess.** That seemed enough, since the log would otherwise have the other machine's release. It does not while the signer is the one that is cut off, as the second script shows.
- **Fix, if the signer is without the bucket.** The version shows the lane in which it was signed. A revocation in another machine's lane is overheard, and not forgotten.
  So the hearer reports the conflict at once, and the truck is [disputed](../given-up-revocations.md#a-vector-without-names) until the two have met.
- **The first fix for that half** let the hearer replace the release. When the signer came back, the merge found it in the signer's log and reported the conflict (`note_unread`). Until then, or for good if the signer was lost,
  nothing reported the lost revocation. It is removed, and the second script and the test now ask for the early report too.
- **Tried and dropped:** leaving a conflict with any forgotten release that has an odd version. A machine that had truly forgotten its own release from an outage then needed more than one urgent publication.
  We concluded that the hearer sees the same in both cases. It does not, since the bucket still knows which lane is its own.
- **Cost.** A machine whose directory was restored is a new machine, with a new lane. If its own revocation from an outage is lost with it, the operator needs `--overrule`, and the publication's warning says so.
