# Status guesses the version of a shortcut's successor

This bug is open, and has no test.

- **Found by** the record of clients under faults, once in 137,312 readings, for 0.7 s, on a beam.
- **Cause, by reading.** A device that hears a rotation's shortcut first knows that a later release exists, and `hear_release` notes that as the shortcut's version plus 1.
  If the successor has a rollout, its version is the shortcut's plus 2. Status then shows a newest version that nobody signed, until the successor's statement comes.
- **To try.** Keep "something later exists" apart from a version, so that no version is made up.
