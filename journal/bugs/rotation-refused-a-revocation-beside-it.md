# A rotation made a publication beside it fail for want of a key

Script: `rotation_refuses_revocation_beside_it`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** `publish --urgent` exited with "no intact key that may sign the class", if a rotation on that machine ended while the bucket was answering.
- **Cause.** The command looked for the key of the root that it had read, which the rotation had just removed.
- **Fix.** If a key is missing and the machine's own replica has a later root by then, the state is read again. That holds for every transaction,
  so for heartbeats too, and for the first check of a publication and a dry run.
- **Test.** The script, in `tests/faults/history`. Without the fix, 2 of its 5 revocations are refused.
- **Cost.** One more read of the floor when a key is missing.
