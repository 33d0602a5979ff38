# An approver was not told of a staged bundle

Script: `approver_is_not_told_of_the_staged_bundle`.

- **Found by** a model that tested approvals.
- **How it showed.** A class went to a panel during a rollout. The first proposal took a ban from the stage's trucks, unseen.
- **Cause.** The review ignored the present release's rollout.
- **Fix.** A `CAUTION` gives the staged version, hash and terms. Refusing the proposal would have blocked a revocation.
- **Test.** The script.
- **Cost.** None. The staged bundle's lines are not shown, since a proposal does not carry them.
