# An export took a staged bundle for the active one

Script: `export_takes_a_staged_bundle_for_the_active_one`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** The active revocation's payload was damaged, and `export` exited with 0 without it.
- **Cause.** Any higher version that was whole stood in for the active one.
- **Fix.** A staged release counts only if it is the active one.
- **Test.** The script.
- **Cost.** Such an export exits with 1.
