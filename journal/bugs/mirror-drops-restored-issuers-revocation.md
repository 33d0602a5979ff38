# A restored issuer's mirror left its revocation out in silence

Script: `mirror_drops_restored_issuers_revocation`.

- **Found by** a model that tested backups.
- **How it showed.** The issuer's backup was older than a rotation. Its writer found the later root in the mirror, left the revocation out,
  and called itself up to date.
- **Cause.** [The same](shared-mirror-drops-revocation-for-routine-release.md): nobody compared the head with the node's own releases.
- **Fix.** The mirror is down, and `issuer status` fails, once a release has been left out for five seconds. The wait is for a writer that
  hears of a new root a moment after another.
- **Test.** The script.
- **Cost.** The alarm comes five seconds late.
