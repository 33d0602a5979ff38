# A slow rotation overwrites a waiting revocation

Script: `slow_rotation_overwrites_a_waiting_revoke`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** A stolen delegate's key stays listed, status has no warning, and a truck takes the thief's bundle.
- **Cause.** `rotate::propose` checked for a waiting revocation before it signed, and not when it replaced `next-root`.
- **Fix.** `waiting::save` checks again under the lock. It also refuses a slow revocation that would replace one of a later epoch.
- **Test.** The script.
- **Cost.** None.
