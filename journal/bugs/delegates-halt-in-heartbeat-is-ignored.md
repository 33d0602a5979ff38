# A delegate's halt in a heartbeat was ignored

Script: `delegates_halt_in_heartbeat_is_ignored`.

- **Found by** a model that tested rollouts.
- **How it showed.** A truck missed a delegate's halt, heard the heartbeats that named it, and activated the cancelled bundle.
- **Cause.** Rollouts read neither delegates' heartbeats nor the issuer's listings of delegated classes.
- **Fix.** Both feed [the saved record](../what-a-device-has-heard.md). A delegate's heartbeat counts only for that delegate's classes.
- **Cost.** That of [the saved record](../what-a-device-has-heard.md): a write to the disk for each piece of news.
