# The first release of replaced keys that an issuer heard hid a later revocation

Script: `own_lapsed_release_hides_revocation`, `restored_and_rotated_issuer_never_hears_revocation`, `stale_gateway_hides_revocation_after_rebuild`,
`later_lapsed_release_hides_revocation`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** After a rotation that followed a restore, a rebuild or a class taken back, a routine publication undid a revocation
  that a gateway beside the issuer held and was showing. Every command exited with 0.
- **Cause.** The issuer's node kept one release of replaced keys for each class, and kept the first: its own, or a stale gateway's.
  `Catalog::may_be_orphan` dropped each later one.
- **Wrong first fix.** A higher version replaced the one that was kept. A model that tested it showed that the issuer's own later routine
  release then hid a delegate's revocation.
- **Fix.** Each key has its own room. A release gives way only to one of the same key whose version and urgent version are both as high.
- **Test.** The four scripts, which failed before.
- **Cost.** One more signature check for each such release, and memory for up to 256 of each replaced key.
