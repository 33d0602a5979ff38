# Wrapping a key for all but the evicted

## The problem

A stolen truck has every key that it was ever given. The next key must reach all other devices, over a one-way beam, from an issuer that does not know which devices exist.
It may record only the evicted serials, and ten minutes of beam carry about 140 kB.

## Options

The sizes are for 24-bit serials, a 128-bit key and r evicted devices.

| Option | A header | A device's key | Why, or why not |
|---|---|---|---|
| One public key for each device | 56 bytes for each device of the fleet | 32 bytes | It needs a registry, and its traffic grows with the fleet. Not built. |
| Complete subtrees | About r log2(2^24 / r) entries: 24 for the first eviction, and about 4,700 for 300 | 25 keys | 300 evictions fill the ten minutes. Not built. |
| **Subset differences** | At most 2r - 1 entries | 301 labels, 13 kB as text | Chosen. |
| Layered subset differences | Up to twice as many entries | About 118 labels | It saves 6 kB of flash, and costs air, which is the scarce thing. Not built. |
| Schemes with pairings | Constant | Public parameters that grow with the number of serials | No well-kept crate has one. Not built. |

An entry has 4 bytes that name its subset and 24 of AES key wrap, so a header costs under 56 bytes for each evicted device.

## Choices within it

- **AES key wrap, not a pad.** Adding a pad to the key would save 8 bytes of the 28. But one subset wraps many keys over the years, so the pad would need a nonce, which a restored issuer
  could repeat. Key wrap needs none, and its check tells a device that its key comes from another master.
- **The wrapped key has 128 bits, and the labels 256.** We first wrapped 256 bits, at 88 bytes an eviction at worst. That left no room under 100 for the earlier secrets that a sleeping truck needs.
  The labels stay long, since an eavesdropper gets thousands of entries that wrap one key, and needs to break only one of them.
- **One more label for "everyone".** The method has no subset for an empty set of evictions. The usual cure is a dummy device that is always evicted, which would cost a serial and an entry for good.
- **A checksum in the key file.** A changed byte in one of 301 labels would otherwise show only years later, at the eviction that first needs that label.

## What it does not hide

The subsets show which serials are evicted. A thief who is not known keeps reading, and nothing here traces a leaked key to its serial unless the file is found.

## How it was checked

All 256 sets of eight neighbours are evicted exactly, at both ends of the tree and across its middle. A pool of evicted devices tries each of its labels at each depth of each entry, and opens none,
where the same search opens the one entry of a device that is not evicted. The vectors come from Python's `hmac` and OpenSSL's key wrap, not from this code.
