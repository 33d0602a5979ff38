# A floor that was left on a bare mount point was believed

- **Scripts:** `floor_on_bare_mount_point_is_believed`, also with `--late`
- **Found by:** A model that fixed the store, as a cost of an earlier fix.
- **How it showed:** A truck took a release while its floor's card was out, and a revocation once it was back. After a restore of its data
  and a start before the mount, the revoked bundle was `current`.
- **Cause:** The floor on the bare mount point was hidden by the card and grew old. Nothing told it from the real one.
- **Fix:** A floor that is begun under the storage of the last is a stand-in. It counts only beside the very data that last used it, and
  otherwise gives only minimums.
- **What failed:** At first every floor that followed a lost one was a stand-in. The explorer showed that this kept a wiped device waiting
  after a restore. Three designs were dropped unbuilt. Never believing such a floor would empty a truck with a dead card at each start.
  Removing it when the card returns needs a running daemon. Mount points alone differ between a service and a shell.
- **Test:** `a_floor_that_was_begun_on_a_bare_mount_point_counts_only_until_the_real_one_is_back`. The script stays, for real mounts and
  real copies.
- **Cost:** A device that runs on a stand-in waits for a fresh statement after its data is restored, copied or lost. A floor has no label if
  an earlier release left it on a mount point, or if the data was lost while the card was out. [A block-level image](snapshot-revives-a-stand-in.md) that was taken while the stand-in was in
  use counts as the same data. The card's own floor cannot know what was activated while it was out, if the data is restored before it is back.
