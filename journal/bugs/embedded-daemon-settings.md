# Commands guessed an embedded daemon's settings

Script: `library_device_is_mishandled_by_commands`.

- **Found by** a model that tested the clients.
- **How it showed.** They used the default floor, classes and cap.
- **Cause.** Only the program's `init` and `run` saved them.
- **Fix.** `Daemon::open` saves them.
- **Test.** `commands_keep_to_the_floor_...` in `driftcast/tests/places.rs`.
- **Cost.** A cap that is no whole number of MB, or no class at all, adds a field that earlier releases take for damage. A stopped
  import still cannot run a host's own check.
