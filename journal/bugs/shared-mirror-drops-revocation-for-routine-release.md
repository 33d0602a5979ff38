# A second writer dropped a revocation from a mirror

Script: `shared_mirror_drops_revocation_for_routine_release`.

- **Found by** a model that tested mirrors.
- **How it showed.** One issuer machine revoked without the bucket. The other published routinely, and took the revocation out of their
  mirror. Its status passed.
- **Cause.** The merge took the highest version, and never asked whether it may follow the others.
- **Fix.** A class's head moves on by `may_follow`, from what it names now. A writer reports any release of its own that the head neither
  names nor follows.
- **Not chosen.** A merge that ignores the order of arrival would let a late revocation replace a higher routine version, so the head would
  go back. That revocation is named beside the newest instead, and its writer reports it.
- **Test.** The script, and `driftcast-core/tests/core/mirror_heads.rs`.
- **Cost.** Readers get no routine release of the class until the conflict has been settled.
