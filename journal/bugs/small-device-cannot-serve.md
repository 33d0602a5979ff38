# A small device could not serve the version that it had (fixed up to 8 MB)

Scripts: `small_device_cannot_serve_the_version_it_has` holds, and a Rust test has replaced it.
`small_device_cannot_serve_a_larger_bundle` still fails.

- **Found by** a model that tested large bundles.
- **How it showed.** A truck with 32 MB patched an 8 MB list past a new checkpoint, and drove on. A new device got nothing from it.
- **Cause.** Making the checkpoint took over 20 MB twice. The replay held the old checkpoint and two versions. The compressor held
  its quick result beside the slow encoder, and then beside two copies of the rest.
- **Fix.** If the replay does not fit, the device reads the active bundle when that is the checkpoint's version, and otherwise traces
  the steps back and makes only the last version. The compressor keeps only the quick result's length, and joins its parts in place.
  Its output is unchanged.
- **Still open.** zstd gives the issuer's bytes only from one buffer, so the bundle and its checkpoint must fit in 20 MB with the
  tables. That leaves out bundles of over about 8 MB, ones of nearly that size that compress only a little, and large wrapped ones. So does
  going past a checkpoint that lies megabytes of steps from the last. A new method that streams could not be reproduced by earlier
  devices. A newcomer could instead take the older checkpoint, but would have to be sent its release. Neither was built.
- **Test.** `the_smallest_device_makes_the_checkpoint_that_it_has_patched_to_or_past` in `crates/driftcast-core/tests/core/memory.rs`.
- **Cost.** When the slow codec is tried on the whole bundle and loses, the quick one runs a second time.
