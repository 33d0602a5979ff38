# A reload waited for a name to bind

Script: `reload_waits_for_a_name_to_bind`.

- **Found by** a model that worked on reloads.
- **How it showed.** With a silent name server, a gateway passed no revocation on during a reload.
- **Cause.** The node's thread looked the name up when it opened the link.
- **Fix.** The reloading thread looks up the names of new links first. A link keeps its answer, so that a failed reload opens it again without a lookup.
- **Test.** The script.
- **Cost.** None.
