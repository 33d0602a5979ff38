# A secret list gave no answer while a file could not be opened

- **Found by** a model that had a host of the C library use up its descriptors.
- **How it showed.** Every lookup in a secret list said "cannot tell", even for a listed id, and blamed a missing key.
- **Cause.** Four times a second, lookups read `DATA/secrets` again, and took a failure for a device without secrets. They then let go of the list's open files.
- **Fix.** A daemon's lookups use the secrets that its store has in memory. Only the commands read the file.
- **Test.** `a_daemon_answers_for_a_secret_list_while_its_file_of_secrets_cannot_be_read`, in `tests/program/secrets.rs`.
- **Cost.** None. `/bundles` still reads that file, and gives a 503 if it cannot, as it does when it cannot open the bundle.
