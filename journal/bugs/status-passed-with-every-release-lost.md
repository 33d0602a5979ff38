# Status passed after a restore had lost every release

Script: `status_passes_after_restore_lost_every_release`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** It printed that the release was lost, and exited with 0.
- **Cause.** A loss counted only for a release that the log had. One from the trust file did not.
- **Fix.** Each class that stands as `behind` is an alarm.
- **Test.** The script.
- **Cost.** Status fails after a rebuild until every class is back.
