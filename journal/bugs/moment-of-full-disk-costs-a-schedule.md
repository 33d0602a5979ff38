# A moment of full disk cost a schedule

Script: `moment_of_full_disk_costs_a_schedule`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** A truck dropped a scheduled bundle for a revocation, did not ask for it again for ten minutes, and missed the date.
- **Cause.** A payload that makes way is barred, and only those of active releases came back early.
- **Fix.** A bar holds a scheduled bundle back only while other work is under way.
- **Test.** The script.
