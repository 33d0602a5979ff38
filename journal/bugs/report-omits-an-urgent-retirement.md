# The report left out an urgent retirement

Script: `report_omits_an_urgent_retirement`.

- **Found by** a model that tested the fleet's report.
- **How it showed.** A retirement had reached nobody, and the withdrawn release stood as the newest, at 100%.
- **Cause.** Both the gateway's counts and the report skipped retirements.
- **Fix.** A gateway counts its latest 64 retirements like other releases, and each in the trust file has a row.
- **Test.** The script, and `a_retirement_is_counted_...` in `driftcast/tests/program/services/fleet.rs`.
- **Cost.** The trucks of a gateway that lists nothing of a retired class, as with an earlier program, are `unknown` for its retirement.
