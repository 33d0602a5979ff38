# The explorer expected a stopped issuer to have published its backlog

This was a fault of the explorer. No publication was refused, and none that was confirmed was lost.

- **Found by** seeds 70000950 and 70001509, which also fail on 768c490, with "bundle N has no published event".
- **Cause.** A story that is cut off for the check of pairs keeps a fault in force to its end, and leaves out the bundles that the
  issuer then cannot publish. It allowed 2 s for those that an earlier fault had held up. Each takes about 0.37 s, and these
  seeds had eight or more waiting, with 3.6 and 2.6 s between the faults.
- **Fix.** An earlier fault counts as lasting another half second for each bundle that may be waiting. The check is the same,
  and the whole story still has every bundle.
- **Test.** `a_story_that_is_cut_off_expects_no_backlog_of_a_stopped_issuer`.
