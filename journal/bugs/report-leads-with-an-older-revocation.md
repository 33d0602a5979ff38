# The report led with an older revocation

Script: `report_leads_with_an_older_revocation`.

- **Found by** a model that tested the fleet's report.
- **How it showed.** A revocation and then a routine release had reached nobody. The page led with the revocation before, at 100%.
- **Cause.** The trust file has only each class's newest release.
- **Fix.** Each class's latest urgent version has a row, dated by its version. A first try also gave rows to the older ones inside the
  sources' releases, and `report_counts_a_rival_as_the_revocation` failed on the extra row.
- **Test.** The script, and `a_revocation_that_sources_know_only_inside_a_later_release_has_a_row`.
- **Cost.** Such a row has no passers-by, and infers its connected trucks from the later release.
