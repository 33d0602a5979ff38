# A returning rotation replaces a waiting revocation

Script: `returning_rotation_replaces_a_waiting_revoke`. This bug is open.

- **Found by** a model that tested the operator's tools.
- **How it shows.** The file is carried back as the guide to keys shows. `accept` puts its stolen keys in force, and status has no warning.
- **Likely cause.** `waiting::announce` notes the revocation in the state only with a bucket, so `next-root` is otherwise its only record.
