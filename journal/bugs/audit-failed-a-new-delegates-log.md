# The audit failed a new delegate's untouched log

Script: `audit_fails_a_new_delegates_log`.

- **Found by** a model that tested the audit.
- **How it showed.** The log of a delegate that had yet to publish failed with "a line was removed".
- **Cause.** Only the keys of its lines say whose a log is, and an empty one is taken for the issuer's.
- **Fix.** `issuer log --export` declines a delegate's empty log, and says why. Passing empty logs, or naming the owner in the unsigned header,
  would let an issuer's emptied log pass.
- **Test.** The script.
- **Cost.** A job that exports every delegate's log gets status 1 until that delegate has published.
