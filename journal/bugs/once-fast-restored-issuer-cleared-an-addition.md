# A restored issuer whose clock had been fast cleared a forgotten id

Script: `once_fast_restored_issuer_clears_an_addition`.

- **Found by** a model that tested lists.
- **How it showed.** A truck went from listed to clear by the restored issuer's next urgent addition.
- **Cause.** The urgent file was to need a base that did not exist yet, and named that by the present time. A base's mark can be ahead of the clock.
- **Fix.** The mark that it needs is 2^32 s ahead. Marks then go on from there by the time between two bases, so the urgent file still drops its old changes. Dropping them no longer lowers the mark that it needs, which was the same mistake.
- **Cost.** None.
