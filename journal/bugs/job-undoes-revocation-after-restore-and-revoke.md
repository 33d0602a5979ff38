# A job undid a revocation after a restore and `revoke`

Script: `job_undoes_revocation_after_restore_and_revoke`.

- **Found by** a model that tested [the fix for an unpacked backup](job-undoes-revocation-after-unpacked-backup.md).
- **How it showed.** After such a restore, `issuer revoke`, a promotion or a halt let the stale job through, and the truck gave the revocation up.
- **Cause.** The state notes the decision at which a class was set back, and any later one ended the refusal. These three make a decision without a file from the operator.
- **Fix.** Each of them moves the note to its own decision.
- **Test.** The script.
- **Cost.** One publication with `--urgent`, or of the present bundle, as after any such restore.
- **What was left,** until [programs before 0.2.0 lost their support](../older-programs.md). c853730 does not know the note, and drops it when it writes the state. To see that, unpack the backup, publish another class with c853730, and run the job with this program.
