# A stopped truck forgot that a release had no room

Script: `stopped_truck_forgets_that_a_release_has_no_room`.

- **Found by** a model that tested what a device tells its programs.
- **How it showed.** An import failed on a full disk, and `--max-age` then passed unless a daemon ran.
- **Cause.** A node learns of a full disk by a failed write, which status never tries.
- **Fix.** Without a daemon, status compares what the newest version needs with the disk's free room. Saving the failure was not built, since a full
  disk may refuse that too.
- **Cost.** It does not count cache that a daemon would evict, so it errs towards an alarm.
