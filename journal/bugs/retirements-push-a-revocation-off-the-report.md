# Retirements pushed a revocation off the report

Script: `retirements_push_a_revocation_off_the_report`.

- **Found by** a model that tested the fixes to approvals.
- **How it showed.** With 255 retired classes, a revocation that a routine release had followed had no row.
- **Cause.** The report had 256 rows, and each class's newest release came first, which had come to include retirements.
- **Fix.** Each class's latest urgent version ranks with its newest, and there are two rows for each name that a fleet may have.
- **Test.** The script.
- **Cost.** A report may have 512 rows.
