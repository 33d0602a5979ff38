# Slow readers of one bundle kept another from its clients

Script: `slow_readers_keep_revocation_from_clients`.

- **Found by** a model that tested the fixes for the clients.
- **How it showed.** With 32 MB and eight slow downloads of a map, a revocation of 50 KB got 503.
- **Cause.** The new bound on downloads was one pool for all bundles.
- **Fix.** Half as many places again are reserved, at most one for each bundle.
- **Tried.** That left [the readers of many bundles](slow-readers-of-many-bundles.md), and those of one bundle delay its other clients.
- **Test.** `the_readers_of_one_bundle_...` in `driftcast/tests/services/`.
- **Cost.** Downloads may hold three sixteenths of the memory limit, up from an eighth.
