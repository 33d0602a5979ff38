# One damaged bundle stopped a device on a read-only disk

Script: `one_damaged_bundle_stops_read_only_device`.

- **Found by** a model that followed up the leads of earlier checks.
- **How it showed.** The daemon exited with "cannot withdraw", so OPA got no sound bundle either.
- **Cause.** A start insisted on removing every file that the floor did not vouch for.
- **Fix.** On a read-only disk it leaves a file that is the bundle of no known release, and does not count it as active. It still refuses to start beside an old bundle, or without its floor.
- **Test.** The script.
- **Cost.** A program that reads `active/` itself still sees the damaged file.
- **Taken back.** Such a file [may be a revoked bundle](old-bundle-passes-for-damage-on-read-only-disk.md), so the daemon refuses to start again. The script now demands that refusal, with the file's name, and a mended bundle once the disk can be written.
