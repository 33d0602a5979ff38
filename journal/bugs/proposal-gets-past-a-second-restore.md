# A proposal got past a second restore

Script: `proposal_gets_past_a_second_restore`.

- **Found by** the model that fixed [the case of one restore](carrier-gets-stale-proposal-past-a-restore.md).
- **How it showed.** A proposal that was approved just after a restore was published after a second one, over a forgotten revocation.
- **Cause.** There were two. A carrier could change the proposal's list of restores, which nobody signs. And a restore that nothing had followed
  stood for the next one too, so with a backup from between the two, the file passed unchanged.
- **Fix.** Each sealed part holds a hash of all the terms. A lost spare counts as a new restore for an issuer without a bucket, as it did for one with a bucket.
- **Test.** The script, which tries both backups, with and without the edit.
- **Wrong guess.** That it took a carrier. The script first missed the second cause, since `issuer status` does not record a restore.
- **Cost.** The spare must last [from `--propose` until `submit`](fleeting-spare-stops-submit.md).
- **What is left.** A proposal with no sealed part, as from c853730, can still be edited. After eight restores that nothing has followed, the last stands for the next.
