# A retirement was not told once a later release was known

Script: `retirement_is_not_told_once_a_revival_is_known`.

- **Found by** a model that tested the clients.
- **How it showed.** The bundle was gone, but OPA got 404 and the hook did not run.
- **Cause.** The services went by the class's state, which tells of the newest release.
- **Fix.** They go by `removed_version`, which follows the active release.
- **Test.** The script.
- **Cost.** None.
