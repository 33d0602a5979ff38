# A config broke a halt as the manual writes it

Script: `config_breaks_a_halt_as_written`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** `rollback ISSUER CLASS --config FILE` took the directory for the class.
- **Cause.** The optional version counted as a missing argument, so the file's directory was put before those that were typed.
- **Fix.** The file adds none if all that is required was typed, and the last word could not be the optional argument.
- **Test.** The script.
- **Cost.** With a class whose name is a number, the directory must still be left out.
