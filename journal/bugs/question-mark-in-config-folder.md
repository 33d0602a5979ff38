# A `?` in a config file's folder broke its links

- **Found by** a model that read the code.
- **How it showed.** In a folder `a?b&c`, a relative `serial://` link was refused as malformed.
- **Cause.** The folder was pasted into the link's text, which was then split at `?` and `&`.
- **Fix.** It is passed beside the text, as for a command, and joined to the path after the split. Names of budgets stay as they were.
- **Test.** `a_config_files_links_...` in `driftcast/tests/services/`.
- **Cost.** None.
