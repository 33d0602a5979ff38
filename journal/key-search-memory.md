# The memory of the search for private keys

The search unpacked each stream whole, up to its limit of 1 GB, so a 35 KB zstd file of zeros took 990 MB to refuse.

A lower limit would refuse files that were published before. Plain overlapping windows would cut a nested stream in two,
and miss a key in its second half without a word. So a stream is first unpacked only to count it, keeping 8 MiB. A longer one
is unpacked again through a window, which grows to hold any nested stream or run of base64, up to 100 MB.

| zstd of zeros | Before | After |
|---|---|---|
| 1.1 GB, refused | 990 MB, 1.05 s | 22 MB, 0.16 s |
| 0.9 GB, searched | 989 MB, 2.98 s | 23 MB, 2.53 s |

These are single runs of `publish --dry-run` on a loaded machine. A decoder's own dictionary comes on top, if the
file asks for a large one: up to 128 MiB for zstd, and 512 MiB for xz and 7z.
