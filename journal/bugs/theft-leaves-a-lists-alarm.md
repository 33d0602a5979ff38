# After a theft, a list's alarm does not end

Script: `theft_leaves_a_lists_alarm_for_good`. This bug is open.

- **Found by** the record of lists with a bucket, in three of three runs, once its thief's parcel had an effect.
- **How it shows.** A thief signs a list without the bucket, and the issuer revokes the key. Devices get the true list again. But `issuer status` goes on saying that they may lack some changes, and `list resume`, which it names, does not end that.
  Without a bucket, status passes by itself.
- **Cause.** The thief's base stays the loser of a conflict, so the base is not vouched for. Why `list resume` leaves that has not been traced.
- **What ends it.** `issuer revoke --overrule`, which is what the runbook for a bucket has. The script and the record leave that flag out.
