# A device without its floor never regained a delegated class

- **Scripts:** `lost_floor_never_recovers_delegated_class`
- **Found by:** A model that tested the device.
- **How it showed:** The issuer's classes came back with a heartbeat, and a delegate's stayed `waiting` until it was published again.
  A model that read the code also found that a replayed retirement of a live class could be taken.
- **Cause:** The issuer's heartbeat rightly leaves delegated classes out, and a delegate had no heartbeat. That same silence was taken to
  vouch for a retirement.
- **Fix:** A delegate's `issuer run` signs a heartbeat for its own classes, retirements included. It only vouches, and the issuer's
  silence no longer vouches for a delegate's retirement.
- **Test:** `crates/driftcast-lab/tests/bad_disks/lost_floors.rs`, with replays and a delegate that lists another's class, and
  `a_relay_passes_a_delegates_heartbeat_on_with_or_after_the_issuers_on_every_kind_of_link`. The script stays, for the real programs.
- **What failed:** Nothing was built for the other designs. A bound in the issuer's heartbeat can miss a revocation, and signing each
  release again would write every device's floor.
- **Cost:** One more small statement a minute for each delegate, and the delegate's daemon now unlocks its key. Earlier programs ignore
  it and do not pass it on; one that has no heartbeat of the issuer's yet counts it as a bad signature. An offline delegate's classes
  still wait for their next release. A replayed retirement is still taken for a class of the issuer's own of which it is unsure.
