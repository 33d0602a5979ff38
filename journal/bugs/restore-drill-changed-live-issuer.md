# A restore drill changed the live issuer

Script: `restore_drill_changes_the_live_issuer`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** A backup was restored in another directory. Its rotation and release went out from the live issuer, which then had no key to
  revoke with.
- **Cause.** The backup's settings name the spare that `--floor` chose, so both directories used it.
- **Fix.** Such a spare names its directory. Another is refused while that one is still an issuer's.
- **What failed.** At first a copy of the spare was refused too, which `bench/promises.py` found. The note now names the spare's own place.
- **Test.** The script.
- **Cost.** A spare of an earlier release has no owner until it is next written, which a running daemon does within a minute. At first
  [a copy could take it for good](copy-took-an-upgraded-issuers-spare.md).
