# A failed read took a mirror's head back

Script: `failed_read_takes_mirrors_head_back`.

- **Found by** a model that tested mirrors.
- **How it showed.** A lagging gateway got 500 for a revocation's statement, and wrote a head without it.
- **Cause.** The bucket's client turns a lasting 500 or 403 into "absent", which suits only an issuer that can make the file again.
- **Fix.** A mirror's store reports those as failures. The class then keeps its entries, unless the writer has a release that is as high and
  as urgent. No file is removed meanwhile, and status names the statement.
- **Not chosen.** Failing the whole step would let one unreadable object stop every later revocation. A statement that is really missing has
  [its own rule](stale-writer-takes-the-head-back-over-a-deleted-statement.md).
- **Test.** The script.
- **Cost.** A class's entries in the head can stay old for as long as the reads fail.
