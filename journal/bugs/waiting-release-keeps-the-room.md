# A release that could never be activated kept the room of the one that could

- **Found by** `bench/promises.py`, once a restored issuer's first publication of a large class had to be urgent.
- **How it showed.** A truck had lost its floor, and held a whole urgent release of 8 MB for which it had no fresh statement. A second one
  came, and the truck said `no-room` for good, with two thirds of its cap unused.
- **Cause.** The plan gave room first to what was in hand. It did not ask whether the device might activate that.
- **Fix.** Once a fresh statement names a higher version, an in-between release claims no room.
- **Test.** `a_revocation_that_a_device_without_its_floor_may_not_activate_...` in the core's `clocks.rs`.
