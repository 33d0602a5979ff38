# Several full links passed a gateway's memory

Script: `several_full_links_pass_a_gateways_memory`.

- **Found by** a model that worked on the memory of gateways.
- **How it showed.** Sixteen crowded links took a gateway past `--memory-mb 32`.
- **Cause.** Each link had the node's whole room for guests.
- **Fix.** The room is shared out every second by max-min fairness, and the script's gateway allocates 6 MB. An even split was rejected, since an idle second port would halve the million.
- **Test.** The script, and `idle_links_leave_a_busy_one_its_million_and_a_full_one_keeps_no_other_out`.
- **Cost.** Idle links keep up to a sixteenth of the room. A crowd that arrives at one of several links needs a few seconds to get the rest of the rows. It gets [the node's free links](idle-links-evict-an-arriving-crowd.md) at once.
- **Left.** Each crowded link still has threads of its own.
