# A dry run of revoke ignored a removal

Script: `dry_revoke_ignores_a_removal`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** It said nothing of the key, and passed one that the root lacks.
- **Cause.** The candidates were judged without the removals.
- **Fix.** The dry run checks and lists each key. It and the real command say which releases and rollouts end with one.
- **Test.** The script.
- **Cost.** None.
