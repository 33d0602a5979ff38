# A genuine parcel from before a rotation was called damaged

- **Found by** a model that tested the clients.
- **How it showed.** It no longer does: such an import says that its statements were known or superseded.
- **Cause.** The message for a refused statement suggested damage, which the parcel's checksum rules out.
- **Fix.** It came with [the exit code of `import`](import-exit-code.md).
- **Test.** `a_genuine_parcel_from_before_a_rotation_...` in `driftcast/tests/services/`.
- **Cost.** None.
