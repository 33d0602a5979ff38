# A start showed a version that the floor had no room for

No script.

- **Found by** a model that ran `bench/promises.py` again and again: `never_backward` broke in 1 run of 24.
- **How it showed.** A gateway whose floor's disk was full heard of a rotation, and restarted. Its hook and its API had the new
  version of a class, and `device status` then showed the old one, which has the same bytes.
- **Cause.** The fix of [an old floor behind a rollback](old-floor-behind-a-rollback.md) raises the floor at a start to any later release of the
  active bytes. It did so in memory even if the floor could not be written.
- **Fix.** Where the bundle does not prove that the later release was active, the floor rises only if it is saved.
- **Test.** `a_start_shows_no_new_version_of_the_active_bytes_while_the_floor_cannot_record_it`.
- **Cost.** One more write of the floor at such a start.
