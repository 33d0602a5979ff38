# Decisions, delegates, retirement, and floors that go back

These are choices between designs, and the evidence is which stories each one survives. The stories are tests in the core's
`history.rs`, the store's `old_floors.rs` and the daemon's `clocks_and_floors.rs`. Nothing here is timed.

## A release that is signed again

Restoring the issuer and rotating put a truck back from `DENY 17` to `allow 17`, since the new epoch outranked it.

| Option | Fails when |
|---|---|
| Do not sign again; old releases stay valid | The old key was stolen, or new devices need the class |
| Compare issue times | The issuer's clock was ever wrong |
| Each release names its parent's hash | Devices skip versions, so they cannot check a chain |
| **`repeats` names the decision, and a device orders by version and decision** | Chosen. It costs 8 bytes on a repeat, and none otherwise |

A device that refuses a repeat is safe but stuck, and at first only its own status said so. It now sends its release after
each heartbeat, and a node that only relays the class checks it. Ordinary devices still drop it before any hash, so a
revoked key buys nothing from them. The price is that the issuer hears only of its own neighbours' disputes.

## Two bundles with one version

A tie-break by hash would make the fleet agree, but half of the time on the wrong bundle, and a version would then have
meant two bundles on one device. So a device never switches at an equal version. The heartbeat carries 8 bytes of each hash;
writing the version as a distance from the counter gave 2 to 3 of those bytes back.

## A delegate across a rotation

A delegate that works offline signs under the epoch that it knows. I first thought of letting the issuer repeat its class and
ordering by decision alone, but the delegate's next release would then have a lower version than the repeat, and promise 2
speaks of versions. Instead a root upholds older releases of keys that it keeps, and the issuer leaves them alone. The check
reads only the head's signer and class, so a replay under a dropped key still costs no hash.

## Retirement

A separate path (its own job, storage call and plan) was the first sketch. A retirement is instead an ordinary release of an
empty bundle, which the store commits by removing the file. Relaying, ordering, eviction and crash recovery needed no change.

## Floors that are old, lost or in RAM

A third copy of the floor in the data would cost a write for each activation. The data already holds the evidence: a signed
release whose bundle is in `active/`. Only the roots had to be copied, once for each rotation. With the floor lost, that
evidence is a minimum and no more, since the data may be a backup.

To find an overlay in RAM I meant to look up `upperdir` in the mount table. The kernel shows the path as it was given, which
may be relative, or inside an initramfs that is gone. FIEMAP would tell tmpfs from ext4, but would also condemn OpenWrt's
overlay on UBIFS. The store asks the upper file system through the overlay: no reserved blocks, page-sized blocks, holes can
be punched and ranges cannot be zeroed. A RAM disk is found [another way](bugs/overlay-on-a-ram-disk.md).
