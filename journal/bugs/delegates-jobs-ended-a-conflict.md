# Nine routine releases of a delegate ended a conflict

Script: `delegates_jobs_end_a_conflict`.

- **Found by** a model that tested the issuer's history.
- **How it showed.** `issuer status` passed again, while the fleet lacked the revocation.
- **Cause.** Compaction kept eight heard marks, and spared no heard loser.
- **Fix.** It keeps each side of a conflict and the unreviewed revocation. Keeping the mark is not enough, since the new gap would hide it, so it also
  becomes a stray.
- **Test.** The script, and `a_conflict_between_delegates_is_seen_in_either_order_...`.
- **Cost.** Up to 24 more marks and statements for a class that is in conflict.
