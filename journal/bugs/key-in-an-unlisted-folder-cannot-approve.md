# A key in an unlisted folder could not approve

Script: `key_in_an_unlisted_folder_cannot_approve`.

- **Found by** a model that tested the fixes to approvals.
- **How it showed.** `approve` failed for a readable key in a folder of mode 0711.
- **Cause.** Locking the key's folder needed the right to list it.
- **Fix.** As for [an unplugged key](unplugged-key-ends-a-waiting-approver.md).
- **Test.** The script.
- **Cost.** None.
