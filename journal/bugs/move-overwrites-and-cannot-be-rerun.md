# `move` overwrote a bucket in use, and a killed `move` or `join` could not be run again

- **Found by** a model that tested the operator's tools, which saw each once.
- **How it showed.** `move --without-store` into the bucket in use dropped what other machines had noted there. A killed `move`
  left `settings.json` without the bucket, and a killed `join` left a directory that could be neither used nor joined.
- **Cause.** `move` compared only the logs, and then wrote its own state. Both commands refused their own half-done work.
- **Fix.** `move` merges with what the bucket has, and finishes a move that got as far as the floor. `join` writes its settings
  last, and accepts the fleet's own trust file.
- **Test.** The last two in `moves.rs`; one stops the disk at every operation.
- **Cost.** None.
