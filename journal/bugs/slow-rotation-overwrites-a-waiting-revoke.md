# A slow rotation overwrites a waiting revocation

Script: `slow_rotation_overwrites_a_waiting_revoke`. This bug is open.

- **Found by** a model that tested the operator's tools.
- **How it shows.** A stolen delegate's key stays listed, status has no warning, and a truck takes the thief's bundle.
- **Likely cause.** `rotate::propose` calls `waiting::check` before it signs, and not under the lock with which it replaces `next-root`.
