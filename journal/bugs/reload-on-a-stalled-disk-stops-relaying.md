# A reload on a stalled disk stopped relaying

Script: `reload_on_a_stalled_disk_stops_relaying`.

- **Found by** a model that tested gateways.
- **How it showed.** After a SIGHUP that changed a link, a gateway with a frozen disk relayed nothing, and `/health` gave 503.
- **Cause.** The node's thread waited without limit for the last save of the rows, and for a budget's first and last save.
- **Fix.** Each of those waits ends after 2 s. A budget counts as unsaved until its first save returns.
- **Test.** The script, also with `CASE=budget`.
- **Cost.** Such a reload still pauses the node for 2 s a file, and the new link starts from what was last saved.
