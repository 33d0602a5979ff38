# Status passed while the daemon could not use the bucket

Script: `status_passes_while_daemon_is_locked_out_of_bucket`.

- **Found by** a model that tested the issuer.
- **How it showed.** After the bucket's credentials were replaced, the daemon sent no revocation, and `issuer status` passed.
- **Cause.** Status tried the bucket with its own credentials, and picked only a few fields from the daemon's report.
- **Fix.** The daemon keeps one list of troubles, to which any part of it can add, and each fails status. The existing `store_ok` would not do: it is up to 10 s old, and gives no cause.
- **Test.** The script.
- **Cost.** Status waits up to 15 s before it fails, since a daemon may not yet have noticed the end of an outage.
