# The copy of a revocation takes the room of its commit

Script: `copy_takes_the_room_of_a_revoke`.

- **Found by** a model that tested waiting revocations of keys.
- **How it showed.** With 36 KB free, `revoke --key` fails for lack of space, where c853730 revokes. It works once there is room.
- **Cause.** `waiting::save` wrote the copy if that fitted, and nothing gave its room back to the commit.
- **Fix.** A root that needs no more signatures gets no copy. If `accept` finds the disk full, it removes a copy that only repeats `next-root`, and tries again.
- **Test.** The script, for both. The first retry missed a full disk that was reported as a change that may have been saved.
- **Cost.** In those cases `next-root` is the only record.
