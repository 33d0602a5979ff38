# The report left out a new class's revocation

Script: `report_omits_a_new_classes_revocation`.

- **Found by** a model that tested the fleet's report.
- **How it showed.** A panel's first revocation had reached nobody, and the report listed only another class, at 100%.
- **Cause.** It guessed that a class which no source listed was retired, if any higher version had been heard.
- **Fix.** The guess is gone. Every release of the trust file has a row.
- **Test.** The script.
- **Cost.** With an outdated trust file and earlier gateways, a class that has since been retired shows at 0%.
