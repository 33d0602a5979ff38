# The fleet report showed 100% for a revocation that no truck had

Both faults were found in a trial of the real program. The report knew only the versions that its sources had heard.

| How it showed | Fix | Test |
|---|---|---|
| A revocation went out in an outage, and the other machine then signed a routine release without it. Trucks that took the second had a higher version, so the first read "100%, measured". | Sources give each release's urgent version. Where a later release has a lower one, the report drops the earlier one's counts, and infers them from a release that follows both. | `report_counts_a_rival_as_the_revocation` |
| The issuer's daemon was down, so no gateway heard of a revocation. The page led with the one before it. | The trust file lists each class's newest release, and `--trust` now adds any that no source has. | `a_revocation_that_has_reached_no_source_is_shown_by_the_trust_file` |

The first is mended in the report, and not in a gateway's counting, since a gateway that heard the routine release first may never
list the revocation. The cost is that trucks which kept the revocation count as unknown until the conflict ends.
