# A spare that never lasts stops `submit`

Script: `submit_says_why_a_fleeting_spare_stops_it`. The refusal remains.

- **Found by** a model that tested sealed approvals.
- **How it shows.** The spare is lost after every command, as in a container with no volume for it. `submit` refused seven approved revocations in a row, and said only to propose again. It took the eighth.
- **Cause.** Since [the fix for a second restore](proposal-gets-past-a-second-restore.md), each lost spare counts as a new restore, up to eight.
- **Why it stays.** A snapshot of the directory that was taken after `--propose`, and restored without the spare, gives `submit` the very same files. There the refusal is right.
- **What changed.** The error names the lost floor and says to keep it, and the changelog has that step.
