# A runner on a slow line cannot publish beside a daemon (open)

Script: `slow_link_publish_loses_to_heartbeats`.

- **Found by** a model that tested the issuer.
- **How it showed.** With a catalog of 140 KB, a runner at 36 kbit/s could not publish 16 urgent bytes.
- **Cause.** Each heartbeat rewrites the whole catalog, and the runner needs over a minute to read and swap it.
- **Tried.** Nothing was built. The heartbeat's counter must leave the catalog, and heartbeats must still be ordered with
  publications. `--without-store` on a machine with a daemon gets a revocation out meanwhile.
