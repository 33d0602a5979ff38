# The audit passed two logs whose ends were cut off

Both were found in a trial of the real program. The audit took it that a rotation signs every class again, and that later lines have higher
versions. Neither holds for a panel's class.

| The last line, which was cut | Why a parcel did not show it | Fix |
|---|---|---|
| A release that was proposed before a `revoke`, and submitted after it | A revocation excused every missing release of a lower version, as a thief's. | It excuses only a release that the roots no longer uphold, and a heartbeat from before it. |
| A root with no repeat after it | An earlier program logs no roots, so that was only a note. | No earlier program makes a root with a panel, so a log that ends before one fails. |

If no release key can sign when such a root is accepted, the root gets no line, and `accept` warns of that. That honest log now fails
until its next line, since it looks just like a cut one. With no panel, the second cut still gives only a note.

The test is `a_parcel_shows_a_cut_of_a_root_with_no_repeats_or_of_a_release_that_was_approved_before_it`.
