# `join` kept a key of another fleet, with only a warning

Script: `join_keeps_another_fleets_key`.

- **Found by** a model that tested the fixes for stolen keys.
- **How it showed.** `join --key` copied another fleet's secret key into the directory, and exited with 0.
- **Cause.** A trust file may be older than the keys, and nothing told a later key of this fleet from a stranger.
- **Fix.** The file of a key that `init` or a rotation makes names its fleet. `join` refuses an unlisted key that names another.
- **Test.** The script.
- **Limit.** Keys of `keygen` and of earlier programs name no fleet. They still get the warning, since a rebuild from an old trust file needs them.
