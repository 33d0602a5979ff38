# A delegated class was never confirmed

Script: `delegated_class_is_never_confirmed`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** With both daemons running, every truck failed `--max-age` once the delegate's last release was older than the limit.
- **Cause.** Only a device without its floor read the delegates' heartbeats.
- **Fix.** A delegate's heartbeat confirms the release that it names, as of the oldest heartbeat among the issuer and the class's delegates, since any
  of them may publish the class. One that came before its date confirms nothing.
- **Cost.** [A truck pays for each delegate's heartbeat](../../docs/known-issues.md#links-with-a-budget).
