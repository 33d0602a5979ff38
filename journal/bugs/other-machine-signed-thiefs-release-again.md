# Another machine signed a thief's release with the new key

Script: `other_machine_signs_thiefs_release_again`.

- **Found by** a model that tested the fixes for stolen keys. [Revoking without the bucket](revoke-needed-a-writable-bucket.md) had made it easy to reach.
- **How it showed.** The operator revoked on a machine that was cut off, and copied the new keys to one that was not. That signed the
  thief's bundle from the bucket above the operator's, and devices went back to it.
- **Cause.** A root does not say whether it is a revocation. The second machine learnt it from the fleet, took it for a rotation, and signed
  the winner of a conflict again.
- **Fix.** Nothing is signed again across a root whose rotation the state has not seen. A replica's rotations count only as far as its own
  roots go, so a thief cannot write one ahead. A thief who can still write could add it later, so with a bucket a machine also goes by its
  own notes: it must have made either the decision or each rotation since.
- **Not enough.** Going by the state's rotations alone, which the bucket gives.
- **Test.** `a_machine_that_learns_a_root_from_the_fleet_...` in the issuer's `tests/issuer/thefts`, and the script.
- **Cost.** Such a conflict stays open, and fails `issuer status`, until the machine that rotated is back or the class is published. A release
  from an outage that a rotation has overtaken waits for one of those two machines, where any with the new keys would do before.
