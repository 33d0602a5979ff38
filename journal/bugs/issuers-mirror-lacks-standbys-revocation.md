# The issuer's mirror lacks a standby's revocation

Script: `issuers_mirror_lacks_standbys_revocation`.

- **Found by** a model that tried to break the fixes to mirrors.
- **How it showed.** With the bucket out, a standby's revocation reached the issuer's UDP trucks, and not its mirror.
- **Cause.** [Keeping a thief's release out of the mirror](issuers-mirror-publishes-thiefs-release.md) did this. Without the bucket, the two
  have the same key and no line in the log.
- **Fix.** None. The issuer reports a suspected theft, and its beam has always behaved so. A standby that writes the mirror itself gets the
  revocation through. The other fix stays, since a thief's bundle on every truck is worse.
- **Weighed since, and not built.** A standby has a lane of versions, but a thief can sign in any lane. A secret in the bucket is also in every copy of an issuer's directory. Only a key of the standby's own,
  listed in the roll and signing each release that it makes without the bucket, would tell the two apart. That adds a kind of key to store, rotate and restore.
- **Test.** The script is expected to fail.
