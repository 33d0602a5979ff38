# A truck called a thief's bundle of a delegated class current

Script: `truck_behind_gateway_keeps_thiefs_delegated_bundle`.

- **Found by** a model that tested the fixes for stolen keys.
- **How it showed.** After `revoke --overrule`, a truck with the new root kept the thief's bundle of a delegated class as `current`.
- **Cause.** A device learns that a bundle is out of date from a later release or from a heartbeat. For a delegated class a rotation
  signs no release, and no heartbeat gives the version.
- **Fix.** The device can see for itself that the signer is replaced and that no rotation will sign the class again. It calls the class
  `disputed`, says to publish it again, and fails `--max-age`. A retirement is doubted only if the issuer's heartbeat shows a release that counts.
- **Rejected.** The delegate's daemon could sign its last bundle again under each new root. It cannot tell a revocation from a rotation,
  so it would overrule a real revocation of the issuer's that it had missed.
- **Test.** `a_replaced_keys_bundle_of_a_delegated_class_...` in the core's `tests/core/history.rs`, and the script.
- **Cost.** After a plain rotation that replaces a delegate's key, devices say `disputed` until the class is published, as `rotate` asks.
- **Limit.** The truck keeps the bundle until the delegate publishes, which `revoke --overrule` asks for.
