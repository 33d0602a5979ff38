# A reload did not retry a mended check

Script: `reload_does_not_retry_a_mended_check`.

- **Found by** a model that tested a device's clients.
- **How it showed.** A revocation stayed rejected for up to an hour after the script was mended and the daemon reloaded.
- **Cause.** Only a changed command caused a retry.
- **Fix.** Each reload retries rejected bundles and failed hooks.
- **Test.** The script.
- **Cost.** Each reload runs the check of every rejected bundle again.
