# A thief's retirement hid his class

Script: `thiefs_retirement_hides_his_class`.

- **Found by** a model that tested the fixes for stolen keys. The fix for [used-up class names](thief-used-up-class-names.md) had brought it in.
- **How it showed.** The thief published a class and then retired it. `revoke` and `issuer status` never named it, and a truck that had
  missed the retirement kept his bundle.
- **Cause.** The issuer believed the revoked key's retirement, which the new root voids.
- **Fix.** `revoke` names such a class and fails, if the issuer has heard a bundle of it. `issuer status` warns of it in any case.
- **Rejected.** Failing for a name of which only a retirement was heard. The operator would retire each, and use the names up again.
- **Test.** `a_class_that_the_thief_has_retired_...` in the issuer's `tests/issuer/thefts`, and the script.
- **Cost.** Each class that the operator then retires takes one of the 256 names, as one that the thief left live does.
