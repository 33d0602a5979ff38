# A second revoke forgot a waiting removal

Script: `second_revoke_forgets_a_waiting_removal`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** A stolen delegate's key stayed listed, and trucks took the thief's bundle.
- **Cause.** Any revocation could overwrite a waiting one.
- **Fix.** One that lacks a `--remove` or the `--overrule` of the first is refused, with the flags to add. Merging the two could leave too few root keys. A dropped `--trust` only leaves a class disputed, which is reported.
- **Test.** The script.
- **Cost.** To revoke less, delete `next-root`.
