# An import that had no effect exited with 0

Scripts: `import_that_saved_nothing_says_active`, `import_exits_0_without_effect`.

- **Found by** a model that tested the clients.
- **How it showed.** On a full or read-only disk, without permission, or with the release rejected, it exited with 0, and could
  call the old version active.
- **Cause.** Only a refused statement made it fail, and the stand-in node's trouble was dropped.
- **Fix.** Each release in the file is compared with what the disk then holds. The node's status gives the cause. A refusal no
  longer suggests damage, which the checksum has ruled out.
- **Test.** The scripts. Three Rust tests that expected 0 now expect 1.
- **Cost.** With a running daemon the parcel is hashed twice.
