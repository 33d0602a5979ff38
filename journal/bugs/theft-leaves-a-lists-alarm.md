# After a theft, a list's alarm does not end

Script: `theft_leaves_a_lists_alarm_for_good`.

- **Found by** the record of lists with a bucket, in three of three runs, once its thief's parcel had an effect.
- **How it shows.** A thief signs a list without the bucket, and the issuer revokes the key. Devices get the true list again. But `issuer status` goes on saying that they may lack some changes, and `list resume`, which it names, does not end that.
  Without a bucket, status passes by itself.
- **Cause.** The thief's base stays the loser of a conflict, so the base is not vouched for. It was dated ahead, so the issuer's next base had to replace it unread, and `list resume` accepted only releases that nothing had replaced.
- **Fix.** `list resume` accepts those losers too. `issuer revoke --overrule`, which the runbook for a bucket has, always ended it.
