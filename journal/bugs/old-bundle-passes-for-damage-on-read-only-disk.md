# An old bundle passed for damage on a read-only disk

Scripts: `old_bundle_passes_for_damage_on_read_only_disk` and `old_bundle_beside_a_current_cache_passes_for_damage`.

- **Found by** a model that tested the fixes to floors and recovery.
- **How it showed.** After a restore without `cache/`, the daemon was ready with a revoked bundle in `active/`.
- **Cause.** Any file of no known release counted as damaged, and only the cache knows the old releases.
- **First fix.** It counted as damaged only if the cache has the floor's own release, which shows that the data is not older than the floor.
  An old bundle that was put beside a current cache still passed, as the second script shows on 0.2.0.
- **Fix.** The exception is gone: a daemon that cannot remove a file from `active/` does not start. That is right for damage too, since a program which reads the file gets bytes that the issuer never signed.
- **Options that lost, on paper.** A list of the hashes of all former bundles has none from before the upgrade, and grows for good. A file's inode and times do not tell `cp` over it from damage in place.
- **Test.** The scripts. The second needed three tries to fail on 0.2.0, because the cache keeps the last release of each patch log.
- **Cost.** A truck whose disk damages a bundle and then turns read-only serves nothing after its next start. It could not have taken a revocation either.
