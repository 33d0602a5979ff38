# Three limits of a device with 32 MB (open)

Scripts: `small_newcomer_never_finishes`, `small_device_cannot_serve_the_version_it_has`,
`small_device_needs_more_room_than_stated`.

- **Found by** a model that tested large bundles.
- **How it showed.** A small newcomer never finished an `.xz` class that changed faster than it fetched, and showed 100%. A small
  device that had patched past a new checkpoint could not serve a newcomer. One with a cap of 3.4 times a text bundle was
  `no-room`.
- **Cause.** In the first, the steps need more memory than the device has, so it must fetch each new checkpoint from nothing, and
  `progress` described the steps. In the second, making the checkpoint needs the bundle and the compressor in memory. In the
  third, the old bundle, the checkpoint, its expansion and the new bundle are on the disk at once.
- **Fix.** Only `progress` is fixed: it describes a way that fits in memory. All three scripts still fail.
- **Tried.** No fix was built. The first device could finish only by activating a superseded routine version, which is forbidden.
  The second needs a newcomer to accept an older checkpoint and the steps from it, or a compressor with the same output in less
  memory. The third needs patching from a checkpoint as it is expanded.
- **Test.** `a_patch_that_needs_too_much_memory_gives_way_to_the_checkpoint_or_is_reported_and_blocks_nothing` in
  `crates/driftcast-core/tests/core/memory.rs`, for `progress`.
- **Cost.** None.
