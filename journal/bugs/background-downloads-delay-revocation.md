# Downloads in the background held a revocation back

Scripts: `revocation_dropped_for_successors_download`, `brief_500s_hold_revocation_a_minute`.

- **Found by** a model that tested the fixes to the issuer's files.
- **How it showed.** On a slow line a fetched revocation was thrown away for its large routine successor: 92 s, against 8 s
  before. After four answers of 500 one waited 57 s for the next heartbeat.
- **Cause.** The fix that lets each class download on its own. It looked only at a class's newest release, and sought a missing
  payload again only when the catalog changed. No release had these bugs.
- **Fix.** A release whose download has begun goes before its successor, unless a revocation lies between them. A missing payload
  is sought again after a second, and then ever less often, up to a minute.
- **Test.** `a_release_that_is_being_downloaded_...` and `a_payload_that_was_missing_...` in `losses.rs`.
- **Cost.** A routine release waits for the download of the one before it.
