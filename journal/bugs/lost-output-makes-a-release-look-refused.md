# Lost output made a release look refused

Script: `lost_output_makes_a_release_look_refused`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** `publish` and `revoke` made their change, and said only `No space left on device`.
- **Cause.** They passed on the bare error of standard output.
- **Fix.** The error says what is done, and `revoke` still names the disputed classes. The same goes for `settle`, `--propose`, `init`, `join`, `move`, `resume` and `keygen`.
- **Test.** The script.
- **Cost.** None. The status stays 1, since a script lacks the output that it expects.
