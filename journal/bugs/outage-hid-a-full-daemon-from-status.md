# An outage hid a full or paused daemon from status

Script: `outage_hides_a_full_daemon_from_status`.

- **Found by** a model that tested the fixes to the issuer.
- **How it showed.** `issuer status --without-store` passed in silence while the daemon had no room for its copy of a revocation.
- **Cause.** During an outage, status dropped every trouble that the daemon retries, whether or not it came from the store.
- **Fix.** Only the troubles of work that needs the store are dropped. A full disk and a daemon that does not answer fail status as at other times.
- **Test.** The script.
- **Cost.** With such a trouble, status takes 15 s to fail during an outage too.
