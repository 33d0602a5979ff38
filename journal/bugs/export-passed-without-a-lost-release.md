# `issuer export` passed although a release was lost

Script: `export_passes_without_a_lost_release`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** A rebuilt issuer wrote a parcel without its revocation, and exited with 0.
- **Cause.** The command left out of its verdict each class that it had warned of.
- **Fix.** It writes the file, and then fails for each class that `issuer status` calls lost. A machine that is cut off from its bucket still only warns.
- **Test.** The script. Many scripts export from a rebuilt issuer, so the rigs accept exactly this failure.
- **Cost.** Between a rebuild and publishing each class again, `export && import` stops at the export.
