# An old restore turned a theft into a passing conflict

Script: `old_restore_turns_theft_into_a_passing_conflict`.

- **Found by** a model that tested the issuer's history.
- **How it showed.** The thief's release was taken for a forgotten one. The next job ended that conflict, and the key went on working.
- **Cause.** Any release was excused that did not replace every known decision.
- **Fix.** One that names a decision from after the last restore, or has its blind spot, is suspected. The log's attestations count the restores. No
  job ends the conflict over any other.
- **Test.** The script.
- **Cost.** None is known. It was not timed.
