# A killed revocation blocked a rebuilt issuer

Script: `killed_revoke_blocks_rebuilt_issuer`.

- **Found by** a model that read the code.
- **How it showed.** A `revoke` had noted its epoch beside the root key, and not committed it. Run again, it said that the epoch was taken.
- **Cause.** A restored issuer may not replace a waiting root, since that may have gone out after the backup was made.
- **Fix.** `revoke` puts the waiting revocation into force if it is sealed and the notes name it, and then makes the next root.
- **Rejected.** Replacing a root that was proposed since the restore. A second restore can pass for the first, and that would make twins.
- **Test.** The script.
- **Cost.** One more epoch.
- **Limit.** After a killed `rotate` the operator still runs `issuer accept`. `issuer status` says so.
