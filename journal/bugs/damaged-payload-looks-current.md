# A damaged payload withheld a revocation, and status said `current`

Scripts: `damaged_urgent_payload_looks_current`, `damaged_object_withholds_revocation`.
A damaged list of earlier releases, `damaged_list_deletes_rollback_versions`, is put back in the same way, and sweeps spare what it may name.

- **Found by** a model that tested the issuer. The bucket's form was found by a model that tested the operator's tools.
- **How it showed.** One bad bit kept a revocation from every truck, with no line in any log.
- **Cause.** `status` and `mend` asked only whether a file existed, while the daemon checked its hash and withheld it in silence.
- **Fix.** `status` hashes every payload, and fails for any release that it cannot send, urgent or not. The daemon logs what it
  withholds, and sets `issuer_store_ok` to 0. A machine that cannot read an object asks for it, and one with a sound copy
  puts it back.
- **Tried.** The first fix removed a damaged object, which was [a worse bug](bad-reads-delete-a-sound-object.md).
  Rebuilding a payload from the saved bundle was not built: the operator is told to publish again.
- **Test.** The two `..._damaged_...` tests in `losses.rs`. `a_floor_kept_elsewhere_...` in `driftcast/tests/issuer.rs` expected
  exit 0 for a lost routine release, and now expects 1.
- **Cost.** `status` reads every class's payloads, and downloads those that its machine lacks.
