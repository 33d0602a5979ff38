# A truncated file replaced a staged bundle

Script: `truncated_file_replaces_a_staged_bundle`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** The pilots' list of 5,000 lines became one line.
- **Cause.** The guard saw only the general bundle.
- **Fix.** It compares with the larger of the two.
- **Test.** The script.
- **Cost.** At first it [refused a revocation beside a large stage](large-stage-refused-a-revocation.md).
