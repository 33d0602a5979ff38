# Failed appends to a journal kept all the room that came back

Script: `failed_appends_swallow_returning_room`.

- **Found by** a model that tested the store.
- **How it showed.** An urgent release of 2 MB arrived on a nearly full disk. Room came back 300 KB at a time, 12 MB in all. The journal
  took it all, and the release was never activated.
- **Cause.** `RealDisk::append` left what a short write had written, and each retry added the start of the same batch again.
- **Fix.** A failed append cuts the file back to its length before.
- **Test.** The script, which failed before.
- **Cost.** One `fstat` for each append.
