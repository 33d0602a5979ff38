# An earlier root holder could not sign a rotation

Script: `earlier_holder_cannot_sign_a_rotation`.

- **Found by** a model that tested the fixes to what holders offer.
- **How it showed.** Once any release was urgent, 3f2bd40 refused the proposal of a plain rotation.
- **Cause.** The list is a field, and a proposal with fields needs format 3.
- **Fix.** The root's [list of names](../honoured-releases.md) was withdrawn. No release had this bug.
- **Test.** The script.
- **Cost.** The two bugs that the list mended are open again.
