# A release that was only overheard hid a conflict

Scripts: `outage_revocation_replaces_an_overheard_one`, `outage_release_drops_overheard_versions`.

- **Found by** a model that checked a record of real daemons against the runbooks.
- **How it showed.** Machine A lost its bucket, and its daemon overheard B's revocation. A's own revocation then undid that one, and status passed on both machines.
  If B had published routine versions, `rollback` refused them afterwards, and their files were deleted.
- **Cause.** A new decision named every known decision as its parent, although the operator could not read an overheard one in the log. A parent is no rival, so its shelf of versions was dropped too.
  The same happened the other way round, when the machine with the bucket overheard the one without.
- **Fix.** With a bucket, a decision does not name a release that the issuer's key signed in this epoch and that the log lacks. The outage then ends as if nothing had been
  overheard: in a conflict, with both shelves, and with trucks that say what they gave up. See [`overheard.rs`](../../crates/driftcast-issuer/src/publish/overheard.rs).
- **The trap.** The later date wins a conflict, and an issuer sends only a winner. Beside a fast clock's release or a thief's, the new revocation would have been acknowledged and never sent.
  So the publisher works out the outcome first. If it would lose, it names the other release, and records that as a loser which nobody has answered for. The conflict is reported all the same,
  but trucks raise no alarm, and the other side's versions cannot be rolled back to.
- **Not chosen.** Always naming it and recording the loser is one path in place of two, but leaves every truck healthy without the revocation.
- **Panels** keep the old rule. Their approvers are shown the overheard release, and `submit` refuses a proposal that does not replace all that is known.
- **Test.** The scripts, and `a_revocation_that_was_only_overheard_ends_in_a_conflict_and_keeps_no_other_from_being_sent`. The second script waited for a status
  that passed by itself. It now requires the conflict and settles it, before the same check of the versions.
