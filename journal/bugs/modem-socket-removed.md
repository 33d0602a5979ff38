# A modem's socket that was removed was never made again

Script: `removed_modem_socket_is_never_made_again`.

- **Found by** a model that tested the connectors.
- **How it showed.** Once its directory had been made anew, no adapter could connect until the daemon restarted.
- **Cause.** The link listened only once.
- **Fix.** Each second it compares the path's inode with the one that it bound, and listens again if they differ.
- **Test.** The script.
- **Cost.** None.
