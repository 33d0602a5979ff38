# A capsule was checked without its statement's tail

A step of a few ids travels in its statement, as the tail, and a capsule leaves those bytes out. The receiver did not put them back
before it compared the digest. So a truck that lacked that step and an earlier one refused every genuine capsule, and waited for the plain
lane, whose share the capsule had taken. Nothing wrong was stored.

A survey of new beams showed it: in seed 77184, which has no junk, one truck counted 314 `bad_capsules`. The first guess, that small
checkpoints took the airtime, was wrong. `Solver::with_tail` now puts the bytes back.

Measured with `driftcast-lab survey --only beam --seed 77000 --count 300`, which is 60 fleets. The last row also has the other changes
of a few commits.

| | Fleets near the limit | Urgent C99, as a geometric mean of ratios |
|---|---|---|
| 768c490, with no capsules | 57 | 1 |
| With the fault | 39 | 1.36 |
| Fixed | 49 | 1.00 |

`a_capsule_and_its_statements_tail_bring_two_steps` fails without the fix.
