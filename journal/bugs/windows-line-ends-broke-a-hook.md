# Windows line ends broke a hook in silence

- **Scripts:** `crlf_config_breaks_hook_in_silence`
- **Found by:** A model that tested the clients.
- **How it showed:** A hook that spanned lines in a config file copied the bundle to `deny.list\r`, and counted as a success. A check of
  that form rejected every bundle.
- **Cause:** The TOML parser keeps CRLF inside a string that spans lines, and the splitting into words does not take CR for white space.
- **Fix:** The config file's CRLF becomes LF before it is parsed.
- **Test:** `crates/driftcast/tests/services/hooks.rs`: `a_command_that_spans_lines_means_the_same_with_windows_line_ends`.
- **Cost:** None.
