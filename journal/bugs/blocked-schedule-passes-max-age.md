# A schedule that could not be taken passed `--max-age`

Script: `blocked_schedule_passes_max_age`.

- **Found by** a model that tested rollouts.
- **How it showed.** After the date, a truck without room for the scheduled bundle was `current`.
- **Cause.** Waiting for room and waiting for the date were one standing, and status excused both.
- **Fix.** Status excuses a shortage only while the date has not come, or a later release is known.
- **Cost.** `--max-age` fails on devices on which it used to pass.
