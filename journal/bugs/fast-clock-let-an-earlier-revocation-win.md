# A clock that was once fast let the earlier of two revocations win

Script: `fast_clock_lets_earlier_revocation_win`.

- **Found by** a model that tested other fixes.
- **How it showed.** A delegate published once with a clock 200 s fast. With right clocks it then revoked, the issuer revoked later, and the delegate's job ran.
  The issuer took the delegate's side for the winner, and devices lacked the later revocation.
- **Cause.** The issuer had heard only the job's release. `Graph::urgent_decisions` dated the revocation in it by its version or by that release, and both were later than the truth.
- **Fix.** A routine release states the date of the urgent decision that it includes, in an optional field, whenever that guess would be wrong.
  The history reads the field from the statements that it keeps, so the stored state has no new part.
- **Not chosen.** The date can be worked out from how slowly a counter runs while it is ahead, but not once the clock has caught up.
- **Test.** `the_later_revocation_wins_although_the_other_has_a_higher_version_and_is_known_only_by_its_heir`, and the script.
- **Cost.** Up to 7 bytes in a routine release whose urgent version is not its date, as after a fast clock or with a bucket's lanes. A release of an earlier program is still dated by the guess.
- **What failed.** The field first had the id 64, which the fuzz checks keep for later programs, and CI failed. It has the id 12.
