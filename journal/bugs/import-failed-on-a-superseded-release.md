# An import failed on a release that its own file superseded

- **Found by** a model that tested the fixes for the clients, as a lead with no script.
- **How it showed.** After a rotation, a device's export made an import exit with 1, though every bundle was right.
- **Cause.** The file had the exporter's active release, by a replaced key, before its successor. Each was judged as it came.
- **Fix.** What was no news is judged after the whole file.
- **Tried.** A file that has only the replaced key's release of a class still fails, even for a class that is only relayed. Which of the
  two the tester met is not known.
- **Test.** `an_import_succeeds_with_a_release_from_before_a_rotation_...` in `driftcast/tests/places.rs`.
- **Cost.** None.
