# A rotation handed on a revoked release

Script: `rotation_hands_on_a_revoked_release`.

- **Found by** a model that tested the fixes to what holders offer.
- **How it showed.** A rotation left a class behind. A new truck then took a revoked bundle from an old parcel, and showed `current`.
- **Cause.** A root handed on all names in earlier roots, while the trust file dropped the class's minimum.
- **Fix.** The root's [list of names](../honoured-releases.md) was withdrawn. No release had this bug.
- **Test.** The script.
- **Cost.** The two bugs that the list mended are open again.
