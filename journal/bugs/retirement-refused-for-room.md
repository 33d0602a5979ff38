# What frees room, or needs none, was refused for want of it

Scripts: `retirement_cannot_free_a_full_device`, `retirement_has_no_room`, `rotation_leaves_device_without_room`.

- **Found by** models that tested the store, a cluster and large bundles.
- **How it showed.** On a full disk, or over a lowered cap, a retired bundle stayed active. A nearly full device was `no-room` for
  the same bytes under a new key.
- **Cause.** The plan and the store's meter refused everything over the cap, and the retired class's own cache was spared.
- **Fix.** A retirement is always admitted, its class's cache goes first, and its rewrite of the floor may pass the cap. If the
  disk is still full, the bundle is removed first. A repeat of the active bytes is admitted without room for a copy.
- **Tried.** A repeat of over 8 MiB, or one with a `--check`, is still written out, and needs the room.
- **Test.** In `crates/driftcast-core/tests/core/superseding/room.rs`: `what_needs_no_room_is_taken_by_a_device_that_has_none`.
  The first two scripts cover the store's part.
- **Cost.** A store that is at or over its cap holds one more copy of the floor for a moment.
