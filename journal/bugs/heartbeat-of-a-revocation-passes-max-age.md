# A revocation that only a heartbeat named passed `--max-age`

Script: `heartbeat_of_a_revocation_passes_max_age`.

- **Found by** a model that followed up the leads of earlier checks.
- **How it showed.** A truck lost a revocation's statement, heard its version in a heartbeat, and passed with the revoked bundle active.
- **Cause.** A heartbeat did not say which versions were urgent.
- **Fix.** Field 4 of a heartbeat gives each listing's urgent version, which feeds [the saved record](../what-a-device-has-heard.md). Earlier programs
  skip the field.
- **Test.** `a_heartbeats_word_outlasts_...` in `driftcast-core/tests/core/missing_revocations.rs`.
- **Cost.** A heartbeat grows by 3 bytes, and by 1 to about 4 for each class.
