# A rebuilt issuer stranded a class that it did not know of

Script: `rebuild_strands_unlisted_class`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** The saved trust file lacked a class. The rebuilt issuer's rotation voided its release, nothing named it, and `issuer status` passed.
- **Cause.** After a new root, no device passed on a release that the root does not uphold.
- **Fix.** A device answers a heartbeat that leaves out such a class with its active release, at doubling pauses. The issuer's node takes it, and
  `issuer status` fails until the class is published again.
- **Test.** `a_device_shows_the_issuer_a_class_...` in `driftcast-core/tests/core/history.rs`, and the script.
- **Cost.** While a class is left behind, each device sends its release about ten times in the first day.
- **Limit.** The device must be the issuer's neighbour and have this program, and the issuer must be signing heartbeats.
