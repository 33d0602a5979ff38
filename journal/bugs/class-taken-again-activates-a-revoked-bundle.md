# A class that was taken again activated a revoked bundle

Script: `class_taken_again_activates_a_revoked_bundle`.

- **Found by** a model that tested gateways.
- **How it showed.** A truck dropped a class, heard of its revocation, and took the class again. The revoked bundle came back from the cache.
- **Cause.** The floor's own release may be activated again, as a repair. A dropped bundle looked like a damaged one.
- **Fix.** The drop is noted in [the saved record](../what-a-device-has-heard.md), and such a bundle stays away once a successor is known. A damaged
  bundle is still repaired, since the truck would have kept it but for the damage.
- **Test.** `a_revoked_bundle_is_repaired_after_damage_...` in `driftcast-core/tests/core/missing_revocations.rs`.
- **Cost.** The class has no bundle until the newer one arrives.
