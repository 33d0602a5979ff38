# An old parcel was taken for a lost release

Script of what is still open: `import_advises_publishing_a_superseded_release`.

- **Found by** a model that checked a record under load, and then shown on the real programs.
- **How it showed.** The issuer published with a clock that was an hour fast, and again with a right one. A device that had the second release imported the
  first. `device import` exited 1 with "has a lower version; publish it again". The device kept the right bundle.
- **Cause.** `why_lost` went by the dates alone.
- **Fix.** A release that the device's own names, or has for its urgent version, is only superseded.
- **Test.** The issuer's `tests/mesh.rs`.
- **What is left.** A more distant ancestor looks just like a
  release from an issuer that has forgotten the device's, of which the carrier must be told.
