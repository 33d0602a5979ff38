# A directory had another floor under each of its names

Scripts: `export_through_symlink_deletes_active_bundles`, `status_through_symlink_stops_heartbeats`.

- **Found by** models that tested the clients and the operator's tools.
- **How it showed.** Named through a link or as `.`, a device was `waiting` and lost its bundles, and an issuer called itself
  restored for good.
- **Cause.** `Paths::beside` added `.floor` to the path as it was typed.
- **Fix.** `init`, `join` and `run` note the path in the file `home`, which counts only while it leads to the same directory. The
  floor is sought beside that, the given path, and each path that a link leads through.
- **Tried.** An earlier release's directory that was made through a link has no note until its next `run`, and its real path
  cannot lead to the link. A device then shows `waiting`, and refuses an import.
  An issuer shows as restored, but `status`, `log` and `export` no longer record that.
- **Test.** The first three in `driftcast/tests/places.rs`.
- **Cost.** One more small file.
