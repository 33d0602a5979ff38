# A small device fetched a large list again at a fold

Test: `the_smallest_device_can_fold_a_mass_revocation_into_the_largest_list`.

**Symptom.** With ten million ids and `--memory-mb 32`, a step of 1 MB cost 59 MB on the link. Every answer was right, so only the benchmark's count of bytes showed it. No release had this bug.

**Cause.** The estimate of a fold's memory came to 22 MB, and such a device allows a job 20. So it took the checkpoint. The estimate counted one buffer twice. The reader's pages also had 64 ids each, however short those were.

**Fix.** A page has about 800 bytes, and the buffer counts once.
