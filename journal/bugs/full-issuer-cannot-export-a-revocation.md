# A full issuer could not export a revocation

Script: `full_issuer_cannot_export_a_revocation`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** `issuer export` to another disk failed, and wrote nothing.
- **Cause.** The parcel's heartbeat takes a write, and its failure ended the command.
- **Fix.** The parcel is written without a heartbeat, with a warning.
- **Test.** The script.
- **Cost.** Such a parcel confirms nothing.
