# Work that was left out

A change after c62db97 held rollouts (stages, schedules, second signatures, an audit log and directories), speed work and some fixes.
It failed CI in the `promises` stage and never landed. It survived only as a tree, so there are no commits to name. Its log was
gone too. The likely cause is [`revoke` refusing after a later publication](bugs/revoke-refused-after-later-publication.md),
which failed that stage at c62db97 in 3 of 14 runs.

| Part | What became of it |
|---|---|
| Rollouts | Left out: the customer wants no new features. |
| New numbers for an outage release's files, which a sweep could remove | Taken. |
| No symbols back to the gateway that they came from, and backing off on a spent budget | Taken, with four tests. |
| A stamp paid from the reserve, and three passes for each wire | Left out. The second could block an honest truck for good. |
| UDP congestion, passed-over blocks and other speed work | Left out. The stalls that it measured, of 22 s at most, broke no promise. |

Its journal named three seeds that missed the ten minutes on that build. Survey fleets 1300577 and 900942 are yards whose radios are
told a higher rate than they have, with a liar. On explorer seed 1001479, two liars kept 1.4 KB from a fleet at 4 kbit/s.
