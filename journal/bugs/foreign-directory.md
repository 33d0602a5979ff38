# A device took over another program's directory

Script: `init_takes_over_another_programs_directory`.

- **Found by** a model that tested a device's storage.
- **How it showed.** Its `staged/`, `active/` and `settings.json` were deleted or replaced.
- **Cause.** Any file called `format` passed for the marker, and only two names were looked for.
- **Fix.** Without an intact marker, roots or settings, every name must be a device's, `lost+found`, or a file that the command
  was given.
- **Test.** `any_file_of_another_program_...` in `driftcast/tests/places.rs`.
- **Cost.** A new device's directory must otherwise be empty.
