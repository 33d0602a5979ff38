# The copy of a revocation takes the room of its commit

Script: `copy_takes_the_room_of_a_revoke`. This bug is open.

- **Found by** a model that tested waiting revocations of keys.
- **How it shows.** With 36 KB free, `revoke --key` fails for lack of space, where c853730 revokes. It works once there is room.
- **Likely cause.** `waiting::save` writes the copy if that fits, also of a root that needs no more signatures, and nothing gives its room back to the commit.
