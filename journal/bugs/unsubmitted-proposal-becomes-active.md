# An unsubmitted proposal becomes active

Script: `unsubmitted_proposal_becomes_active`.

- **Found by** a model that tested earlier leads and fixes.
- **How it showed.** Somebody with no key wrote an approved proposal out as a parcel, and trucks activated it.
- **Cause.** The file has the panel's whole signature, which is all that a device asks for.
- **Fix.** None. The bug is open, and no code was tried.
- **What a fix needs.** Leaving the joining to `submit` is not enough, since anyone can add up the parts in the file. A part must be sealed to the issuer, in the file and in the diaries. Its key must work on every issuer machine, without the bucket, after a rotation and with release keys in a token. No present key does.
