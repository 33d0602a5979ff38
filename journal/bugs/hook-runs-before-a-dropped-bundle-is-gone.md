# A hook ran before a dropped bundle was gone

Script: `hook_runs_before_a_dropped_bundle_is_gone`.

- **Found by** a model that tested a device's clients.
- **How it showed.** On a slow disk, the hook had its program load the dropped bundle again, and did not run a second time.
- **Cause.** The node reports a removal before the disk has made it.
- **Fix.** A removal whose file is still there counts as another state. The hook waits for the file to go, up to its time limit, and otherwise runs both then and afterwards. OPA is told at once.
- **Test.** The script.
- **Cost.** On a slow disk the hook starts later, and can run twice.
