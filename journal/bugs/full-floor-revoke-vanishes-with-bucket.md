# A key revocation's release, made on a full floor, vanishes when the bucket is restored

Script: `full_floor_revoke_vanishes_with_bucket`.

- **Found by** a model that tested other fixes. c62db97 shows it too.
- **How it showed.** With a full floor, `issuer revoke --overrule` exited with 0. After a restore of the bucket its urgent release was in no log.
  `issuer status` said that the release was lost, but passed. The root survived in the trust file.
- **Cause.** The [fix for publications](full-disk-publication-vanished-with-bucket.md) left out `rotate::accept`, which ignores a floor that it cannot write.
- **Fix.** The keys change, and then the command writes the floor once more. If it cannot, it exits with 1 and says to make room and run `issuer status`.
- **Rejected.** `transact_with_floor`, as for a publication. A full floor would then stop the revocation of a stolen key.
