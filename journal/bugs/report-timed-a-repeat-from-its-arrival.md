# The report timed a repeat from its arrival

- **Found by** the checker of the record, in every run that had a rotation.
- **How it showed.** After a rotation, the report called a release of hours ago "published 5 s ago". A gateway that had restarted in between gave its true age, so the answer depended on the sources.
- **Cause.** A gateway that was counting a decision began a new curve at age zero for the release that signs it again. That was meant to keep the wait for the rotation out of the time to 99%.
- **Fix.** Every release is as old as its signed date. A repeat's curve starts with that of the release which it repeats, so its time to 99% is still when the trucks got that bundle.
- **Test.** `a_retirement_is_counted_and_a_rotation_leaves_no_class_without_a_release`.
