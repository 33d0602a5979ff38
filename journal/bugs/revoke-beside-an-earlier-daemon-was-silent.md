# A revocation beside an earlier daemon was silent

Script: `revoke_beside_earlier_daemon_is_silent`.

- **Found by** a model that tested the fixes to the issuer.
- **How it showed.** An earlier program's daemon still ran. `revoke --overrule` and `issuer status` exited 0 with no warning, and the root
  never went out.
- **Cause.** Only a publication [asked the daemon](new-command-silenced-an-earlier-daemon.md) whether it could read the state.
- **Fix.** `revoke`, `rotate` and `accept` warn too, and `issuer status` fails.
- **Test.** The script.
- **Cost.** One request to the daemon after each new root, which waits 0.5 s for a paused one.
