# A root with many class names exhausted a small receiver's heap

Test: `a_gate_that_cannot_follow_the_newest_root_calls_no_id_clear`, in `driftcast-receiver`.

- **Found by** a model that tested the firmware under QEMU.
- **How it showed.** After a root of 2,275 bytes with 360 short class names, the next rotation ended in a failed allocation, at every try.
- **Cause.** Roots were limited by their bytes. A name takes four bytes there and about 30 once it is read, and two roots are in memory during a rotation.
- **Fix.** The kept roots list at most 128 names together. The names of a new root are counted before it is read, and one with more counts as unreadable. The issuer refuses to propose it.
- **That was not enough.** A root of 2,444 bytes with 120 names still failed, since the symbols that wait for an anchor hold 11 kB and split the heap. They, the heartbeat and the recent nodes are now dropped
  before a root is checked. Three such rotations during a fetch then peaked at 38.7 kB, and the example's heap went from 40 to 43 KiB. That was measured once under QEMU, and no test repeats it.
