# A paused approver blocked a shared folder

Script: `paused_approver_blocks_a_shared_folder`.

- **Found by** a model that tested the fixes to approvals.
- **How it showed.** While one `approve` was suspended in a write, `--propose` of another file in that folder failed after 40 s.
- **Cause.** Commands locked the whole folder to change one file.
- **Fix.** Each file has its own lock, on an empty file beside it. Panels' files, diaries and copies of `next-root` use it too. An approver who waits for the file outlasts a paused one. [The design](../approvers.md#files-that-several-people-change) has the options.
- **Test.** The script, and `writers_take_turns_...` in `driftcast-issuer/src/approval/file_lock.rs`.
- **Cost.** A killed command leaves an empty hidden file until the next one runs.
