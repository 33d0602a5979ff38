# An outage release erased the versions to roll back to

Scripts: `outage_release_erases_rollback_versions`, `outage_release_destroys_rollback_history`.

- **Found by** a model that tested the issuer, and one that checked a record under load.
- **How it showed.** After one revocation with `--without-store`, `rollback` refused most of the last 16 versions.
- **Cause.** A list of earlier versions that was not cached was taken for empty. And a release that ended a conflict kept only the
  winner's list.
- **Fix.** An unread list is handed on until 15 later versions have replaced it. A release that ends a conflict merges the lists
  of all sides.
- **Test.** `a_revocation_in_an_outage_leaves_every_recent_version_...` in `losses.rs`.
- **Cost.** While a list is lost for good, the class's old files are not swept, for up to 15 publications.
