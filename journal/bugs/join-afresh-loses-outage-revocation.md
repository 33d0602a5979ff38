# Following a moved bucket destroyed an outage revocation

Script: `join_afresh_loses_outage_revocation`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** The manual said to join afresh, `join` refused the directory, and removing it destroyed the only copy.
- **Cause.** `refuse_existing` refused any issuer's directory.
- **Fix.** A machine of the same fleet may `join` another bucket with the directory that it has. `join` now refuses a running
  daemon, and root in another user's directory, as other commands do.
- **Test.** The first in `driftcast-issuer/tests/moves.rs`.
- **Cost.** None.
