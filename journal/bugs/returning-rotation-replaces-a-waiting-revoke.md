# A returning rotation replaces a waiting revocation

Script: `returning_rotation_replaces_a_waiting_revoke`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** The file is carried back as the guide to keys shows. `accept` puts its stolen keys in force, and status has no warning.
- **Cause.** Without a bucket, `next-root` was the only record of the revocation, and people write that file.
- **Fix.** The machine keeps a copy, and every check reads both files. See [the design](../waiting-revocations.md).
- **Test.** The script.
- **Cost.** One more small file. To give a revocation up, delete both.
