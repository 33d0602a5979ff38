# A spent truck left a rollback on its mirror

Script: `delegates_rollback_reaches_a_spent_truck_by_mirror`.

- **Found by** a model that tested the fix by which [rollbacks give way to older revocations](rollback-undoes-an-older-unheard-revocation.md). That fix caused it.
- **How it showed.** A truck that had spent its routine budget still ran a bad release 30 minutes after an urgent rollback.
- **Cause.** An urgent version below the active decision counts as lacked only once the device has the statement that brings it. The request for that statement was
  judged by the same rule, and so was routine.
- **Fix.** The request is urgent if the head's entry has a higher urgent version than the active release.
- **Test.** The script. Its first form passed without the fix, since the head held the statement and the budget had a little left.
- **Cost.** The reserve may pay for one statement that the device then refuses.
