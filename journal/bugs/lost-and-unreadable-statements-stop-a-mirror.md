# One lost and one unreadable statement stopped a mirror

Script: `lost_and_unreadable_statements_stop_a_mirror`. No release had this bug.

- **Found by** a model that tested the fix for a damaged head.
- **How it showed.** A revocation of a third class never reached the head.
- **Cause.** An entry without a statement made the writer read every statement in the mirror at each step, and any failed read ended the step.
- **Fix.** While there is a head, which guards its own entries, that search skips what it cannot read. It takes 2 s of a step at most, and remembers what it has read.
- **What remains.** Without a head, an unreadable statement still stops the writer, since it may be a revocation. Status names the file.
