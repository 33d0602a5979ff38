# A dispute hid a rejection

- **Scripts:** `dispute_hides_rejection`
- **Found by:** A model that tested other fixes.
- **How it showed:** After a delegate's key was changed, the new delegate's release failed its check. The class was `disputed`,
  `bundle_rejected` was 0, and a stopped device had lost the reason.
- **Cause:** [An earlier fix](news-ends-a-thiefs-dispute.md) let a dispute last while a release is on its way, and the dispute came first
  among the states.
- **Fix:** A rejection comes first, also when it is read from the disk. Both fail `--max-age` and raise the same alert. `no-room` does
  neither, so it stays behind the dispute, with its note.
- **Test:** `crates/driftcast/tests/services/checks.rs`: `a_dispute_does_not_hide_a_rejection`.
- **Cost:** `bundle_disputed` is 0 while the class is `rejected`.
