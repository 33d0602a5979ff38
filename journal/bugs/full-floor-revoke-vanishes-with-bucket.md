# A key revocation's release, made on a full floor, vanishes when the bucket is restored

Script: `full_floor_revoke_vanishes_with_bucket`, which is open.

- **Found by** a model that tested other fixes. c62db97 shows it too.
- **How it showed.** With a full floor, `issuer revoke --overrule` exited with 0. After a restore of the bucket its urgent release was in no log.
  `issuer status` said that the release was lost, but passed. The root survived in the trust file.
- **Cause.** The [fix for publications](full-disk-publication-vanished-with-bucket.md) left out `rotate::accept`, which ignores a floor that it cannot write.
- **Not tried,** for lack of time. It could use `transact_with_floor`. A full floor would then stop the revocation of a stolen key on that machine.
