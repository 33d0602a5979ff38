# Status passed with a locked heartbeat key

Script: `status_passes_with_a_locked_heartbeat_key`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** The daemon lacked the passphrase, and signed no heartbeat.
- **Cause.** Only failures of the disk or the store were kept as troubles.
- **Fix.** A key that does not sign is a trouble until it does.
- **Test.** The script.
- **Cost.** Status may fail for a minute after a token is back. The key is tried no sooner, since wrong PINs can lock a token.
