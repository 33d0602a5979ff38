# A rebuild refused the keys that had survived

Script: `rebuild_refuses_surviving_keys`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** With a trust file from before the last rotation, `join --key` said that the root lists no such key.
- **Cause.** `join` took the file's newest root for the fleet's.
- **Fix.** Without a bucket it keeps the key, and says that nothing can be published yet.
- **Test.** The script.
- **Cost.** Another fleet's key cannot be told from a later one, so it gets a warning that names it, and no error. At first every key was kept with
  no such warning, as a tester found; one that a root has dropped is now refused again.
