# A copy took an upgraded issuer's spare

Script: `copy_takes_an_upgraded_issuers_spare`.

- **Found by** a model that tested the fixes to the issuer.
- **How it showed.** After an `export` from a copy of the directory, the live issuer was refused as a copy, even for a revocation.
- **Cause.** An earlier release's spare [names no owner](restore-drill-changed-live-issuer.md), so the first directory to write it became that.
- **Fix.** The note also says when the oldest `settings.json` that has claimed the spare was created. A directory with an older one is the original, and takes the spare back.
  Claiming at the first read would not do, since an operator may try the new program on a copy before upgrading.
- **Test.** The script.
- **Cost.** Deleting the note no longer hands the spare over for good, so the refusal now says to rename the former issuer's settings.
- **Limits.** The first writer still wins on a file system without times of birth, and against a snapshot, which keeps them. What a copy signs before the original has
  written the spare still reaches the original.
- **Left open.** `issuer_moved_aside_keeps_the_spare`: after `mv A A.old`, an export from there and a restore to `A`, the restored one is refused until `A.old/settings.json`
  is renamed. The files are the same as after a real move and a drill at the old path. Letting `A` in would let that drill send its releases to the fleet, which is worse.
