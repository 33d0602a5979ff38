# A reload ignored a new trust file

Script: `reload_ignores_a_new_trust_file`.

- **Found by** a model that tested a device's clients.
- **How it showed.** The reload reported success, and the truck then activated a bundle that revoked keys had signed.
- **Cause.** The reload compared only the file's fleet. A changed `log` was dropped in silence too.
- **Fix.** A reload gives the node the file's roots. It refuses a new file whose roots contradict the device's, and a changed `log`.
- **Test.** The script.
- **Cost.** A reload that changes `log` is refused.
