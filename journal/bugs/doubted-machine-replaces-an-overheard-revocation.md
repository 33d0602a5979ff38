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
- **Fix, if the signer is without the bucket.** The hearer still replaces the release. When the signer is back, the merge finds a release in its log that the bucket has
  replaced as forgotten, and whose odd version shows that it was signed in an outage (`note_unread` in `history/bypassed.rs`). Both machines then report the conflict.
  A first attempt required that the signer had never heard of the replacement. It failed the script, in which the signer's daemon overhears that.
- **Tried and dropped:** leaving a conflict at once with any forgotten release that has an odd version. It passed both scripts, and trucks were disputed too.
  But 2 of the lab's 29 tests of histories failed, one of them in 2 of its 300 seeds. There a machine had truly forgotten its own release from an outage, and one urgent publication no longer ended the doubt.
  The hearer sees the same in both cases, so only the signer's return tells them apart.
- **Not built:** counting every forgotten release, which would cost that second publication after each restore of the bucket that lost a release.
- **What is left.** Until the signer is back, nothing reports the lost revocation, although a silent standby fails `issuer status` and stops the heartbeats.
  If the signer never comes back, the only sign is the note about the restore.
