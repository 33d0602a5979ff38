# A halt without the bucket is routine to a truck that has the promotion

Script: `cut_off_halt_is_routine_for_promoted_truck`.

- **Found by** a model that tested the fixes to the issuer.
- **How it showed.** A truck that has only the promoted bundle, and has spent its routine budget, did not fetch the general one.
- **Cause.** [The halt's urgent version](stale-halt-undoes-revocation.md) is below the promotion. A device took a version for urgent only if
  it was above its active decision.
- **Fix.** `Class::lacks_urgent` also counts a version above the active release's own urgent version. It does so only while the newest release
  has that version and may follow the floor, so a conflict's loser cannot stay urgent. A class that is only relayed goes by the same rule.
- **Not chosen.** The issuer cannot mend it: an urgent version above an unheard promotion is above an unheard revocation too.
- **Test.** The script.
- **Cost.** A reserve now pays for such a release.
