# A late rotation cancelled a revocation that was waiting for signatures

Script: `late_rotation_cancels_a_waiting_revoke`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** A rotation's file came back signed after its new keys were stolen. `accept` put them in force, and deleted the waiting revocation.
- **Cause.** `accept` ignored a waiting proposal that differed from its own.
- **Fix.** While a revocation waits, `accept` refuses any other root, and `rotate` proposes none. `revoke` can still start again.
- **Test.** The script.
- **Cost.** To give a revocation up, delete `next-root`.
