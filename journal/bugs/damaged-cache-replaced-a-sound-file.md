# A damaged file in a machine's cache replaced the bucket's sound one

- **Found by** a model that tested the operator's tools, by reading.
- **How it showed.** The bucket's catalog was set back while its files stayed. A machine whose copy of a payload was damaged put the release back,
  and no machine could send it after that. It took a failed listing, or a later release that had passed the file's number.
- **Cause.** `supply`, `renumber` and `restock` copied cached files unchecked. Only the answer to a request for a file was checked.
- **Fix.** All use one check, and so do the log's pages. `renumber` takes the bucket's copy if the cache's is damaged. A Merkle cap is still
  copied unchecked, since a receiver can do without it.
- **Test.** `a_damaged_copy_replaces_no_sound_one_...` in the issuer's `tests/losses.rs`.
- **Cost.** One hash of each file that is uploaded from the cache.
