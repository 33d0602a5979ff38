# A config file's paths and keys did not mean what the manual says

Scripts: `config_relative_program_ignores_its_folder`, `config_with_trust_file_breaks_publish`, `config_breaks_token_uri`.

- **Found by** models that tested the clients and the connectors.
- **How it showed.** `./check` was sought in the daemon's directory, `trust = FILE` broke five commands, and a token's URI became
  a path.
- **Cause.** Only arguments that are one path were resolved, all of them were, and a key was judged by the first flag of its name.
- **Fix.** The file's commands run in its directory, and its socket and serial paths start there. A URI is left alone. A value
  that suits another command's different use of a key is left to that command.
- **Test.** `a_config_files_commands_...` in `driftcast/tests/services/`, and the last two scripts.
- **Cost.** Saved checks from a config file gain a field, which earlier releases take for damage until their daemon has run.
