# A nearly full issuer sent no revocation, and status passed

Script: `nearly_full_issuer_sends_no_revocation`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** The disk had room for the release, but not for the daemon's copy. Status only warned.
- **Cause.** The relay's trouble with its disk was not among the reasons to fail.
- **Fix.** It is one of [the daemon's troubles](status-passes-while-daemon-is-locked-out-of-bucket.md).
- **Test.** The script.
- **Cost.** The release still waits for room, or for a parcel.
