# Files of format 1 were uploaded again and again, damaged or not

Script: `damaged_cache_overwrites_format1_object`, `status_uploads_format1_payloads_again`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** Each `issuer status` uploaded 2 MB. After one bit flipped in the machine's copy, that replaced the bucket's sound one,
  and a revocation was lost.
- **Cause.** `Shelf::restock` went by a listing of the class's folder. Files of format 1 lie above it, so they always seemed lost.
- **Fix.** A shelf that has such a file lists that folder too.
- **Test.** The two scripts, which failed before.
- **Cost.** One more listing for each such class, in place of the uploads.
