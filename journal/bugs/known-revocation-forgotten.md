# A device forgot a revocation that it had heard of

- **Scripts:** `rotation_hides_known_revocation_from_max_age`, `repeat_of_revoked_bundle_hides_known_revocation`, `dropped_class_forgets_known_revocation`,
  `thiefs_announcements_outlast_revoke`
- **Found by:** The checker's claim `honest_max_age`, and then a model that listed the ways in which a release leaves the catalog.
- **How it showed:** `--max-age` passed, and `bundle_outdated` was 0, with the revoked bundle active.
- **Cause:** Status looked only at the releases that the device could still fetch. The first fix kept a number in memory until any release came.
- **Fix:** A class keeps the highest urgent version that it has heard of until the active *decision* is as late. For each epoch, the
  release that names it stays in the store, and a start reads it like any other.
- **Tests:** `missing_revocations` in the core's tests, and the scripts.

| After the device had heard of the revocation | With the first fix | Now |
|---|---|---|
| A new root | fails | fails |
| A new root, and then a restart or a stopped daemon | passed | fails |
| A new root, and then a later release that does not fit on the disk | passed after a restart | fails |
| A new root, and a replay of a delegate's earlier release | passed | fails |
| A routine release whose signer did not know of it, before or after a root | passed | fails until that release is active |
| A rotation by an issuer that did not know of it, which signs the revoked bundle again | passed | fails until the class is published again |
| A heartbeat that gives its version to another bundle | passed | fails |
| A disk too full for the release, and a restart | passed | Cache is evicted for it, and it fails |

## Where to keep it

| Option | |
|---|---|
| A number in the notes | 3f2bd40 refuses a new field. A root removes the release's file before the notes are written, and on a full disk they never are. |
| A number in the floor | Each revocation would wait for more syncs. |
| **The release's own file, which is simply not removed** | It needs no write and no format. It is signed, and the scrub mends it. |

Keeping only one release for a class failed on a full disk: a later epoch's replaced the stored one before it had been written. Within
an epoch, the superseded release stays as the fallback. Keeping them only while the class is taken failed too, as a model that tested the fix
found: the revoked bundle comes back from the cache when the class is taken again.

## When it ends

- **Any decision of later keys ends it,** a retirement too. A version has its epoch in its top bits, so a thief's highest is below them all.
- **A repeat does not end it.** A device cannot tell a rotation by an issuer that missed the revocation from an `issuer revoke` that leaves
  the class undecided. In the second case a thief's announcement fails `--max-age` until the class is published again, as it does on a
  device that took his bundle. So it does in a delegated class, until the delegate publishes. Status gives that advice.
- **A class that a thief made up or revived** failed `--max-age` for ever, with "no bundle is active", since nothing more was ever said of
  it. It is now forgotten when a heartbeat of the new keys leaves it out, if the device has no bundle of it.

## Limits

A restart forgets a revocation whose release is not on the disk, until the device hears it again:

- The power was cut in the second before the release was synced. An earlier sync would delay each activation.
- The disk was read-only, or full with no cache to evict. Status shows that trouble.
- A heartbeat gave its version to another bundle, and the store has one file for each version.

A heartbeat does not say which versions are urgent, so a version that only a heartbeat has named counts as routine.
