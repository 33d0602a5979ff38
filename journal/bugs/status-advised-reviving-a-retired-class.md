# `issuer status` advised publishing a class that was retired

- **Found by** a model that tested the operator's tools.
- **How it showed.** After a restore had lost a retirement's files, the status failed with "Publish it again". That would have revived the class.
- **Cause.** The advice did not look at what the release was. Nor did that for a class in doubt, or one that a rotation left behind.
- **Fix.** Each says "retire" if the class's last decision was a retirement.
- **Test.** `a_lost_retirement_is_to_be_made_again_and_not_published` in the program's `tests/issuer.rs`.
- **Cost.** None.
