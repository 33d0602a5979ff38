# Status passes while the heartbeat key hangs

Script: `status_passes_while_heartbeat_key_hangs`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** A truck has no heartbeat after two minutes, and status has no warning.
- **Cause.** The daemon reported a key's trouble only once the attempt to sign had returned.
- **Fix.** A watchdog reports an attempt that has lasted a heartbeat's period, until it returns. A shorter limit could blame a slow stamp or bucket.
- **Test.** The script.
- **Cost.** One idle thread. Status still passes for the first minute.
