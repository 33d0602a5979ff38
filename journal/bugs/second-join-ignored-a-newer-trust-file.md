# A second join ignored a newer trust file

Script: `second_join_ignores_newer_trust_file`.

- **Found by** a model that tested the fixes to the issuer.
- **How it showed.** After a rebuild from a stale `trust.json`, `join` with the newest one exited 0 and dropped it. A routine job could then
  undo the revocation that it listed.
- **Cause.** The fix that made `join` safe to repeat compared only the file's roots.
- **Fix.** A `join` counts as a repeat only if its file would add nothing to the state. Any other is refused, as before that fix.
- **Test.** `a_second_join_is_refused_...` in the issuer's `tests/moves.rs`.
