# A device that took a new root and restarted showed `current`, though it knew of a newer version

- **Found by** an earlier model, which listed it as a known issue with no script.
- **How it showed.** A device heard of a version, took a root before it had the bundle, and showed `fetching`. After a restart it showed `current`.
- **Cause.** The root drops the release and the heartbeat that named the version. The number was then kept only in memory.
- **Fix.** The notes keep it, and are saved with the root. A heartbeat of an earlier epoch in older notes gives it too.
- **Test.** `a_device_that_takes_a_root_and_restarts_still_knows_that_it_is_behind`, in `driftcast-core/tests/core/history.rs`.
- **Cost.** Notes have format 3 while they hold such a number. An earlier program that is put back in that time starts without them.
- **Limit.** Notes are synced a second after they are written, so a power cut in that second can still lose the number.
