# The report counted an urgent rival as the revocation

Script: `report_counts_an_urgent_rival_as_the_revocation`.

- **Found by** a model that read the manual's limits.
- **How it showed.** Two machines each revoked something while they were apart. A truck that had only the second counted as having the first.
- **Cause.** The report saw that a release lacked a revocation only if its urgent version was lower.
- **Fix.** Gateways give each release's blind spots, by the rule that devices use, and whether it joins two sides. The report drops the counts of a release whose revocation lies in a later one's blind spot, and infers them from the first joining release.
- **Test.** The script, and `what_follows_an_urgent_rival_counts_for_a_revocation_only_once_the_sides_are_joined`.
- **What failed.** The script first published the joining bundle twice, so the gateway never heard the release that joins. The row then stays unknown, which errs on the safe side.
- **Cost.** The earlier revocation's trucks are unknown until a source has heard a joining release, even after `issuer settle`. A gateway of c853730 gives no blind spots.
