# The issuer's mirror published a thief's release

Script: `issuers_mirror_publishes_thiefs_release`.

- **Found by** a model that tested mirrors.
- **How it showed.** The issuer overheard a thief's release and reported it. Its beam withheld it, but its mirrors did not.
- **Cause.** `Node::offer` did not ask the beam's rule.
- **Fix.** It asks `may_beam` and `may_beam_former`.
- **Test.** The script.
- **Cost.** [A standby's revocation can be left out](issuers-mirror-lacks-standbys-revocation.md) while the bucket is out.
