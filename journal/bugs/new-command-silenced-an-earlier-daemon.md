# A new command silenced an earlier daemon

Script: `new_command_silences_earlier_daemon`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** The program was replaced and `issuer run` was not restarted. The first command wrote format 4, and the daemon sent
  nothing more. `publish --urgent` and `issuer status` exited 0 with no warning.
- **Cause.** Nothing asked the daemon whether it could read the state.
- **Fix.** The daemon's report has the format that it reads. If that is too old, a publication warns and `issuer status` fails.
- **Test.** The script.
- **Cost.** One request to the daemon after each publication's commit, which waits 0.5 s for a paused one.
