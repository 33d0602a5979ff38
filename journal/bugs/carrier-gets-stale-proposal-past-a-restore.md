# A carrier got a stale proposal past a restore

Script: `carrier_gets_stale_proposal_past_a_restore`.

- **Found by** a model that tested earlier leads and fixes.
- **How it showed.** A restored issuer published an old urgent proposal that lacked a later revocation, once one field was copied into it from a new proposal.
- **Cause.** `submit` believed `Terms::restores`, which nobody signs.
- **Fix.** The signed release must have a blind spot up to its own version too. Every proposal made after a restore has one, and it gives approvers their `CAUTION`. Signing all the terms would have changed the approvals that c853730 checks.
- **Test.** The script. `restored_issuer_submits_a_new_rollback` shows that an honest proposal passes.
- **Cost.** None.
- **What was left.** The same edit got a proposal [past a second restore](proposal-gets-past-a-second-restore.md).
