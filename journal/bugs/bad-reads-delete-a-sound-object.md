# A reader deleted a sound object, and an archived one was never put back

Scripts: `bad_reads_delete_sound_revocation`, `archived_payload_is_never_put_back`.

- **Found by** a model that tested the fixes to the issuer's files.
- **How it showed.** A proxy spoilt two answers, and the daemon deleted the bucket's only copy of a revocation. An object that
  answered 403 was still listed, so the machine that had it put nothing back.
- **Cause.** The fix for damaged payloads. It removed a damaged object so that mending, which goes by listings, would miss it. Two
  reads by one path prove nothing about the object. No release had this bug.
- **Fix.** A reader changes no object. It leaves an empty `NAME.wanted` beside it, which listings show. A machine whose own copy
  has the right hash writes the object again.
- **Tried.** Having `status` download every payload from the bucket was rejected: monitoring runs it every minute.
- **Test.** `a_machine_that_reads_a_file_spoilt_...` in `losses.rs`, and the second script.
- **Cost.** One more request for each miss.
