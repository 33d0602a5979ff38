# The runbook could not make a floor on a new card

Script: `runbook_cannot_make_floor_on_new_card`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** `device init` failed with "Permission denied".
- **Cause.** Root acts as the owner of the data, and gave that user only a directory that was missing.
- **Fix.** It also gives one that is root's and has nothing but `lost+found`. The caller must have chosen the path, and the directory may be neither a link nor writable by everyone.
- **Test.** The script.
- **Cost.** None is known.
