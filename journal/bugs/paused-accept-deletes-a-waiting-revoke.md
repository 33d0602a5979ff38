# A paused accept deleted a waiting revocation

Script: `paused_accept_deletes_a_waiting_revoke`.

- **Found by** a model that tested the operator's tools, as a lead.
- **How it showed.** A revocation that was proposed after the commit of an `accept` was gone when that ended. Status had no warning.
- **Cause.** `accept` removed `next-root` without the lock, whatever was in it.
- **Fix.** Under the lock, it removes only a proposal whose epoch has begun and that is not an unmet revocation.
- **Test.** The script.
- **Cost.** `accept` takes the lock once more.
