# A small device could not serve the version that it had (fixed on two-way links)

Scripts: `small_device_cannot_serve_the_version_it_has` holds, and a Rust test has replaced it.
`small_device_cannot_serve_a_larger_bundle` holds.

- **Found by** a model that tested large bundles.
- **How it showed.** A truck with 32 MB patched an 8 MB list past a new checkpoint, and drove on. A new device got nothing from it.
- **Cause.** Making the checkpoint took over 20 MB twice. The replay held the old checkpoint and two versions. The compressor held
  its quick result beside the slow encoder, and then beside two copies of the rest.
- **Fix.** If the replay does not fit, the device reads the active bundle when that is the checkpoint's version, and otherwise traces
  the steps back and makes only the last version. The compressor keeps only the quick result's length, and joins its parts in place.
  Its output is unchanged.
- **Second fix.** zstd gives the issuer's bytes only from one buffer, so the bundle and its checkpoint must fit in 20 MB with the
  tables. That leaves out bundles of over about 8 MB, and large wrapped ones. Such a device now answers a request for the checkpoint with
  the release of the former one, a *donor*. The newcomer keeps that among its former releases, and the route from a former checkpoint, which
  it had already, does the rest. No frame is new, and no more memory is used.
- **Not chosen.** A method that streams could not be reproduced by earlier devices. Compressing from a mapped file would end the daemon at a read error.
- **Still open.** A donor must be upheld, or a thief's replaced key could have newcomers download junk. So there is none after a
  rotation, nor once the log has passed it. Parcels and beams carry none. A small newcomer may lack the memory for the longer run of steps.
- **Test.** `the_smallest_device_makes_the_checkpoint_that_it_has_patched_to_or_past` in `crates/driftcast-core/tests/core/memory.rs`.
  For donors, `a_device_that_cannot_make_the_checkpoint_...` and `former_releases_that_lead_nowhere_...` there.
- **Cost.** When the slow codec is tried on the whole bundle and loses, the quick one runs a second time. A replay can cost a device that waits
  for a checkpoint one signature check and one small write in 3 s for each class. A donor with an urgent version is also an in-between release, and may be active first.
