# A diary forgot one of two revocations

Script: `diary_forgets_one_of_two_revocations`.

- **Found by** a model that tested approvals.
- **How it showed.** After signing two classes side by side, an approver signed a proposal from before one of the revocations.
- **Cause.** Each command read the whole diary and wrote it back, with no lock.
- **Fix.** The diary is locked from when it is read until it is saved.
- **Test.** The script.
- **Cost.** One approver's commands sign in turn.
