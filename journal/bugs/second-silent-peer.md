# Status named only the first silent peer

Script: `second_silent_peer_not_named`.

- **Found by** a model that tested the links.
- **How it showed.** With two silent gateways on a link, status named one.
- **Cause.** The link kept its first error.
- **Fix.** It joins them, and logs each when it is new.
- **Test.** The script.
- **Cost.** None.
