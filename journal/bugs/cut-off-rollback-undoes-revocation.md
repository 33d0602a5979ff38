# A rollback without the bucket undid another machine's revocation

Script: `cut_off_rollback_undoes_revocation`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** The truck lost a revocation that no `--undo` had named.
- **Cause.** The check asked a stale replica, and the release was fully urgent.
- **Fix.** Where the history may be incomplete, a rollback claims the version just above the last known decision.
- **Test.** The script, `delegates_old_bundle_gives_way`, and two tests in `rollbacks.rs`.
- **What failed.** With that decision's date, it beat the revocation of a machine whose clock was behind. It has the earliest date instead.
- **Cost.** See [Old bundles give way](../old-bundles-give-way.md).
