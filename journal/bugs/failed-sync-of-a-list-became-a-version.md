# An addition whose sync had failed became a version

Test: `an_interrupted_addition_leaves_the_old_or_the_new_version_and_never_takes_one_back`.

**Symptom.** A disk failed the sync of an addition to a list, the daemon restarted, and later the power was cut. The whole list was then withdrawn as damaged. No release had this bug.

**Cause.** At the restart, the file in the kernel's cache had the new version, which looks like a floor that is too old. So the floor was raised. A second sync succeeded, but wrote nothing, since the pages
of a failed sync are no longer marked as unwritten.

**Fix.** A start that raises a list's floor first copies the list to a new file. That happens only after a crash or an error between the addition and the floor.

**Rejected.** Ignoring the addition would hide a floor that came back from a snapshot, since the old version is still the start of the file.
