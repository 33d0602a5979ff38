# Upgrades raised false alarms, and a dry run made one

Scripts: `format1_upgrade_invents_conflict`, `format1_delegate_upgrade_cries_theft`, `dry_run_upgrades_the_issuer`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** A delegated class was in conflict with itself, a delegate suspected a theft, and `revoke --dry-run` locked the old program out.
- **Cause.** Format 1 kept no hash of what it heard, so that mark differed from its own release. Its reader took every machine for the
  issuer. And every read was a transaction.
- **Fix.** A hashless mark stands for any release of its version. The reader goes by the keys that are held. Dry runs only look.
- **Test.** The scripts, `history/tests.rs` and `tests/fixture.rs`.
- **Cost.** None.
