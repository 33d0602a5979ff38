# An upgrade, or the same check given in another directory, forgot a rejection

- **Scripts:** `upgrade_forgets_rejection`, `other_directory_forgets_rejection`
- **Found by:** A model that tested other fixes.
- **How it showed:** `--max-age` passed although a revocation was rejected: after an upgrade until the check had failed again, and after
  `device init` from another directory for as long as the device was stopped.
- **Cause:** f65e2e4 saved every check's directory, and any difference in the saved checks deleted the rejections.
- **Fix:** The new directory is saved, but is no reason to delete them.
- **Test:** The two scripts, in `tests/faults/clients`.
- **Cost:** If the same words in the new directory are really another program, the class stays `rejected` until that has passed the bundle.
