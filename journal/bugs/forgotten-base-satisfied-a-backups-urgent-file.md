# A forgotten base satisfied a restored issuer's urgent file

Test: `a_backup_whose_urgent_file_awaits_a_base_takes_no_forgotten_base_for_that`.

- **Found by** the record of lists, in one of twelve runs with many restores.
- **How it showed.** A restored issuer signed an addition, and devices called the ids that it had forgotten clear, until `list resume`.
- **Cause.** Such an issuer makes its urgent file need a base that does not exist yet. It left that out if the file already awaited one. But the backup was from a moment at which the file did, and that base had been signed since.
- **Fix.** The first urgent file after a restore always asks for a new base.
