# An old parcel was taken for a lost release

Script: `import_advises_publishing_a_superseded_release`.

- **Found by** a model that checked a record under load, and then shown on the real programs.
- **How it showed.** The issuer published with a clock that was an hour fast, and again with a right one. A device that had the second release imported the
  first. `device import` exited 1 with "has a lower version; publish it again". The device kept the right bundle.
- **Cause.** `why_lost` went by the dates alone.
- **Fix.** A release that the device's own names, or has for its urgent version, is only superseded.
  A more distant ancestor looked just like a release from an issuer that has forgotten the device's, of which the carrier must be told.
  So a release now lists the ancestors that are dated after it, in an optional field that only an import reads.
- **What lost.** Adding them to `replaces` needs no new field, but a name that the issuer cannot resolve is a gap, which hides rivals.
- **Test.** The issuer's `tests/mesh.rs`, and the script.
- **Cost.** About five bytes for each such ancestor, and none while clocks are right.
- **Limits.** It lists 8, from the class's last 64 decisions. For any other the import still fails, but advises publishing again only
  if the release is the last in `issuer log`.
