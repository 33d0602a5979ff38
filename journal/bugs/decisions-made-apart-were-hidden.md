# A decision that was made apart lost with no conflict

Script: `upgrade_drops_outage_revocation_in_silence`. The same held for a routine decision from over 64 decisions ago.

- **Found by** a model that tested the operator's tools, and by reading.
- **How it showed.** Of two revocations that format 2 had made in an outage, one vanished, and `issuer status` passed.
- **Cause.** A decision with no known parents is taken to replace every lower version.
- **Fix.** When a floor brings a decision that the bucket's log lacks, the latest decisions that either log lacks are noted as strays. Only naming replaces those.
- **Test.** `tests/fixture.rs` and `tests/conflicts.rs`.
- **Cost.** A field in format 4. At first, a page that could not be read in that merge [raised a false conflict](failed-read-passed-for-evidence.md).
