# An approver was told that nothing changed

Script: `approver_is_told_that_nothing_changes`.

- **Found by** a model that tested approvals.
- **How it showed.** A file had two PAX `path` records. `approve` called the files the same, and OPA lost the list of revoked badges.
- **Cause.** The `tar` crate takes the first record, and OPA the last. They also differ on the size of a folder, and on when a name has a prefix.
- **Fix.** One walk, `guard::tarball`, serves `approve`, the guards of `publish` and the device's API. It goes by OPA's rules, and reports
  repeated or unknown records, odd members and malformed headers, for each of which `approve` gives a `CAUTION`. `publish` does not refuse these,
  since a class need not be for OPA.
- **Test.** The script, and `an_archive_that_readers_may_take_differently_...` in `approvers/change/tests.rs`.
- **Cost.** An honest archive with extended attributes gets a `CAUTION`.
