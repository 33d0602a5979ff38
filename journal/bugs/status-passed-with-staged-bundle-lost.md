# Status passed with a staged bundle lost

Script: `status_passes_with_staged_bundle_lost`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** It warned, called the class `current`, and exited with 0.
- **Cause.** Only the general bundle's losses changed a class's standing.
- **Fix.** The staged bundle's do too.
- **Test.** The script.
- **Cost.** None is known. It was not timed.
