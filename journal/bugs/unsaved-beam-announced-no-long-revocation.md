# A beam on a read-only disk did not announce a long revocation

Script: `read_only_beam_is_silent_about_a_long_revocation`. No release had it.

- **Found by** a model that tested [the fix for read-only disks](unsaved-budget-refills.md).
- **How it showed.** A gateway with `budget=1MB` had two revocations of 90 kB. After ten minutes, its truck had heard of only one.
- **Cause.** An unsaved reserve paid only for what it could finish. A release's statement goes in the same programme as its payload, so it waited too.
- **Fix.** The reserve also pays for the first few frames of each urgent programme.
- **What failed.** Allowing 16 frames cost 22 kB at each start. The limit is now the statement, and a spare frame for each of its pieces.
- **Test.** The script. `read_only_disk_refills_reserve` still holds.
- **Cost.** Each start on such a disk sends those frames again, out of the reserve. A truck that misses them waits for the refill.
