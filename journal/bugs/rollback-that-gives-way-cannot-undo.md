# A rollback that gives way could undo no urgent release

Script: `rollback_that_gives_way_cannot_undo`.

- **Found by** a model that tested the change by which [old bundles give way](../old-bundles-give-way.md). No release had it.
- **How it showed.** For a delegate, without the bucket or after a restore, a rollback over an urgent release was refused, even with the flags that the refusal gave.
- **Cause.** The check read the operator's `--urgent` from the release, whose urgent version was no longer its own.
- **Fix.** The check reads it from the decision.
- **Test.** The script, and one test in `rollbacks.rs`.
- **Cost.** None.
