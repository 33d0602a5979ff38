# Status passed with a delegated class that a rotation had left behind

Script: `status_passes_with_delegated_class_left_behind`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** After `rotate --new-stamp-bits`, new trucks could not get the class, and `status` exited with 0.
- **Cause.** `is_lapsed` exempted every delegated class.
- **Fix.** Such a class has lapsed if the root does not uphold its newest known release.
- **Test.** The script.
- **Cost.** `status` fails until the issuer hears the delegate's next release.
