# A root with many class names exhausted a small receiver's heap

Test: `a_gate_that_cannot_follow_the_newest_root_calls_no_id_clear`, in `driftcast-receiver`.

- **Found by** a model that tested the firmware under QEMU.
- **How it showed.** After a root of 2,275 bytes with 360 short class names, the next rotation ended in a failed allocation, at every try.
- **Cause.** Roots were limited by their bytes. A name takes four bytes there and about 30 once it is read, and two roots are in memory during a rotation.
- **Fix.** The kept roots list at most 128 names together. The names of a new root are counted before it is read, and one with more counts as unreadable. The issuer refuses to propose it.
