# Status guessed the version of a shortcut's successor

Test: `a_device_that_hears_only_a_shortcut_gives_the_true_version_of_its_successor`.

- **Found by** the record of clients under faults, once in 137,312 readings, for 0.7 s, on a beam.
- **Cause.** A device that hears a rotation's shortcut first knows that a later release exists, and took its version for the shortcut's plus 1. With a bucket, versions go in steps of 2, or of 64 in an outage.
- **A wrong guess.** We first blamed rollouts, which play no part.
- **Fix.** The shortcut says how many versions lie between the two, in 3 bytes, and only if there are any.
- **Not built:** keeping "something later exists" apart from a version. Status would then say `fetching` with no newer version to name, and five rules that compare versions would need a second case.
- **Limit.** A shortcut that 0.2.0 signed with a bucket does not say, so the guess stands until the next rotation.
