# SIGHUP killed a daemon that was starting

Script: `hangup_during_a_start_kills_the_daemon`.

- **Found by** a model, as a lead. The script confirmed it.
- **How it showed.** A daemon that got SIGHUP while it read its config ended without a word.
- **Cause.** It took the signal only after it had read its config and trust file, and an issuer only after it had opened its directory.
- **Fix.** A daemon takes the signal before it reads anything, and reloads once it runs. Under PID 1, the child ignores it until then. Other commands still end.
- **Test.** The script, for a device and an issuer. It does not cover PID 1.
- **Cost.** One more parse of the command line. Without PID 1, the signal still ends a process that has yet to parse it.
