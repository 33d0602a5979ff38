# Slow readers of many bundles took every place

- **Found by** a model that fixed [the same for one bundle](slow-readers-held-every-place.md).
- **How it showed.** With 32 MB and slow downloads of 14 maps, a revocation of 50 KB got 503.
- **Cause.** A reserved place was kept for as long as its client read.
- **Fix.** Once a bundle has waited 5 s for a reserved place, the reader there that has kept its download waiting longest is cut off.
  Time spent on the disk or on compressing does not count, and the common places are never taken back.
- **Tried.** A place for every bundle would not fit the memory. While all common places are taken, a slow reader in a bundle's reserved
  place still delays that bundle's other clients.
- **Test.** `the_readers_of_many_bundles_...` in `driftcast/tests/services/`.
- **Cost.** A slow reader in a reserved place may have to start again.
