# The issuer's status hid a refused reload

Script: `issuer_status_hides_refused_reload`.

- **Found by** a model that tested an operator's work.
- **How it showed.** A misspelt link was refused at a reload, and only the daemon's log said so.
- **Cause.** The same as for [a daemon that is locked out](status-passes-while-daemon-is-locked-out-of-bucket.md).
- **Fix.** A refused reload fails status, and a link that is down gets a warning.
- **Test.** The script.
- **Cost.** None. `systemctl reload` itself still succeeds.
