# A copy took an upgraded issuer's spare

Script: `copy_takes_an_upgraded_issuers_spare`.

- **Found by** a model that tested the fixes to the issuer.
- **How it showed.** After an `export` from a copy of the directory, the live issuer was refused as a copy, even for a revocation.
- **Cause.** An earlier release's spare [names no owner](restore-drill-changed-live-issuer.md), so the first directory to write it became that.
- **Fix.** The note also says when the oldest `settings.json` that has claimed the spare was created. A directory with an older one is the original, and takes the spare back.
  Claiming at the first read would not do, since an operator may try the new program on a copy before upgrading.
- **Test.** The script.
- **Cost.** Deleting the note no longer hands the spare over for good. Renaming the former issuer's settings does.
- **Limits.** The first writer still wins on a file system without times of birth, and against a snapshot, which keeps them. What a copy signs before the original has
  written the spare still reaches the original.
- **A later fault.** `issuer_moved_aside_keeps_the_spare`: after `mv A A.old`, an export from there and a restore to `A`, the restored one was refused, even for a revocation.
  The files are the same as after a real move and a drill at the old path, and giving `A` the spare would send that drill's releases to the fleet.
- **Its fix.** We had seen only two choices, to refuse or to share. A directory whose spare is taken now gets its own, and so counts as restored, which is right in both runs.
  Its settings record that. Otherwise its commands would return to the first spare once that was free, while its daemon kept the second.
