# After a revocation of keys on a clean machine, a list took no id

Script: `revocation_on_a_clean_machine_strands_a_list`.

- **Found by** a model that followed runbook 4 with a list.
- **How it showed.** `list add`, `list resume` and `list init` all said that the class held a file. Only retiring it would have helped.
- **Cause.** A class is a list if its own or its trusted release says so. The new machine had neither, and every other live class was taken for a file.
- **Fix.** A class with no such release counts as missing, so `list init` makes it. That command asks whether the list is secret before it changes anything.
- **What lost.** `list resume` has no `--secret`, so it would have had to believe a release that may be a thief's.
