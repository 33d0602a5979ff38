# An old bundle passed for damage on a read-only disk

Script: `old_bundle_passes_for_damage_on_read_only_disk`.

- **Found by** a model that tested the fixes to floors and recovery. No release has it.
- **How it showed.** After a restore without `cache/`, the daemon was ready with a revoked bundle in `active/`.
- **Cause.** Any file of no known release counted as damaged, and only the cache knows the old releases.
- **Fix.** It counts as damaged only if the cache has the floor's own release, which shows that the data is not older than the floor.
- **Test.** The script.
- **Cost.** A read-only device whose bundle and cached release are both damaged does not start. An old bundle that is put beside a current cache still looks like damage.
