# Status passes while the heartbeat key hangs

Script: `status_passes_while_heartbeat_key_hangs`. This bug is open.

- **Found by** a model that tested the operator's tools.
- **How it shows.** A truck has no heartbeat after two minutes, and status has no warning.
- **Likely cause.** The daemon reports a key's trouble only once the attempt to sign has returned. Nothing watches the age of its last heartbeat.
