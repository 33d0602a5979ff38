# A config file's `token` won over `--passphrase` on the command line

- **Scripts:** None.
- **Found by:** A model that tested the clients, from the code.
- **How it showed:** The new key was to be made in the token, although a passphrase was asked for.
- **Cause:** The file's keys become defaults, and a default conflicts with nothing.
- **Fix:** A key is left out if its flag declares a conflict with one that was typed. That goes one way only, so that no flag can switch
  off a file's `dry-run`.
- **Test:** `crates/driftcast/tests/custody.rs`: `a_passphrase_on_the_command_line_wins_over_a_config_files_token`.
- **Cost:** None.
