# Twin roots went unreported, and did not heal

Scripts: `twin_roots_never_heal`, `twin_roots_met_away_from_issuer_go_unreported`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** Devices whose twin had a harder stamp or other root keys refused every later root, while `issuer status` passed. A twin that was met away from the
  issuer never reached it.
- **Cause.** A device wanted its own branch's stamp on every root, showed its root only for a wrong signature, and passed a twin on once. The issuer kept only the
  epoch, and took any rotation for a cure.
- **Fix.** A root may have the stamp of the epoch before the last. A device saves a twin of any epoch that strands its holders, and repeats it. The issuer
  keeps the twin, and seals the next root only when both branches endorse it. If none can, status fails until `--abandon-twin`.
- **Test.** `a_twin_...` in `driftcast-core/tests/core/history.rs`, and `driftcast-issuer/tests/twins.rs`.
- **Cost.** A node that holds a twin repeats it with each heartbeat until the next root. After `--new-stamp-bits`, a forger can still use spare signature checks
  with the old stamp, but never enters the queue.
- **Limit.** A seal names its key by its place, so twins with no key in the same place cannot heal.
