# A reader's lock on a folder stopped approvals

Script: `readers_lock_on_a_folder_stops_approvals`.

- **Found by** a model that tested the fixes to approvals.
- **How it showed.** While a user who could only read a folder held `flock --shared` on it, nothing could be proposed or approved there.
- **Cause.** Commands locked the folder, which any reader can do too.
- **Fix.** As for [a paused approver](paused-approver-blocks-a-shared-folder.md). Nobody may read the file that is locked, and only the folder's writers may write it.
- **Test.** The script.
- **Cost.** None.
