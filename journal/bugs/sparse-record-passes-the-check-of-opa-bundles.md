# A sparse record passed the check of OPA bundles

Script: `sparse_record_passes_the_check_of_opa_bundles`.

- **Found by** a model that tested earlier leads and fixes.
- **How it showed.** `GNU.sparse.name` renamed a file to `.manifest`. OPA saw new roots, and `publish` did not.
- **Cause.** The walk of a tar file did not apply sparse records.
- **Fix.** It takes the name in the PAX formats 0.0, 0.1 and 1.0, and skips the map that 1.0 puts before the content.
- **Test.** The script.
- **Cost.** None. Holes are not filled, and `approve` keeps its `CAUTION`.
