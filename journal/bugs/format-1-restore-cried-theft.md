# A restored issuer of format 1 reported a theft after its upgrade

Script: `format1_restore_cries_theft_after_upgrade`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** A backup was restored beside its intact floor, which recorded a later release. The upgraded issuer heard that release,
  and its status failed with `suspected theft` until a rotation.
- **Cause.** That floor has only the release's version. `learn_from_fleet` looked for a mark with its hash.
- **Fix.** A release with a version that the floor records is one that was forgotten.
- **Test.** The script, which failed before.
- **Cost.** The first release heard with exactly that version raises no alarm, even if it is a thief's. The class must be published again in
  any case.
