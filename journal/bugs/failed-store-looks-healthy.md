# A store that had failed looked healthy

Scripts: `read_only_issuer_looks_healthy`, `issuer_store_ok_stays_1_when_store_fails`, `bucket_refusing_writes_looks_healthy`,
`status_json_silent_in_outage`.

- **Found by** models that tested the clients, the issuer and the operator's tools.
- **How it showed.** With a read-only or unreadable directory, or a bucket that refused writes, `issuer_store_ok` stayed 1 or
  `status` passed. In an outage `--json` printed nothing.
- **Cause.** Both only read, and both returned before reporting.
- **Fix.** Both try a write, and a refused heartbeat clears the metric. In an outage `status` prints what the machine knows, with
  `store_failure`, and then fails. A disk that is only full is still a warning, as the manual promises.
- **Test.** `status_fails_and_still_prints_...` in `driftcast/tests/bucket/client.rs`, and the scripts.
- **Cost.** The daemon writes and removes two one-byte files every 10 s.
