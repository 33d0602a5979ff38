# A reload waited to read a link's file

Script: `reload_waits_to_read_a_links_file`.

- **Found by** a model that worked on reloads.
- **How it showed.** A reload added a link whose file of guests could not be read promptly, and the gateway passed no revocation on.
- **Cause.** The node's thread read a new link's guests and budget, and removed a stale file of guests.
- **Fix.** After the start, another thread does each of those, and the node waits for it as for [a save](reload-on-a-stalled-disk-stops-relaying.md): at most 2 s.
- **Option that lost.** The reloading thread cannot read them first, since a link that is being replaced saves them later.
- **Test.** The script, for the file of guests.
- **Cost.** The node can still pause for 2 s a file. A file that takes longer counts as unreadable: its guests wait for their next keepalive, and its budget starts as spent.
