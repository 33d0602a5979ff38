# Only elapsed time refills a budget

## The problem

Three scripts restarted a daemon and passed its budget: by 3.9 times their limit with a clock that stepped during each stop, by 1.4 with a damaged file, and by 1.8 on a read-only disk.
Each had an entry which said that no design could do better. Each argument compared two starts that read the same disk and the same wall clock, and forgot that a machine which has not rebooted also has an uptime and a memory.

## The time that a daemon was stopped

| Option | Why it lost or won |
|---|---|
| Count only the uptime and signed dates, even across a reboot (not built) | A spent truck fetches no heartbeat. If a large revocation was signed just after it was switched off, it would wait for the refill although it had been off for days. |
| Within a boot, count only the uptime (not built) | A truck that boots with a stale date, and has it set by hand while its daemon is stopped, would never be credited with its days off. |
| **Within a boot, count the uptime. Count a step of the wall clock as far as a time service or a signed date has reached** | Chosen. The script fell to 173 kB, of 300 allowed. `lowered_budget_has_no_reserve`, which moves every clock on by 30 hours, holds unchanged. |

## The spending that a disk has lost

The daemon writes each save to `/run` too, with the boot's id. The copy counts if the file is damaged, or if its last write failed.
Letting the copy always win is simpler, but removing `DATA/budgets/` is the documented way to refill a budget. The copy does not end the limits of a budget that cannot be saved, since a reboot loses it.

The damaged truck now carries 657 kB in 16 starts, and one with a sound file 656. In 40 starts it carries 803 kB. The read-only beam sends 69 kB in eight starts.

## After a reboot, no design keeps both the cap and the revocation

Take two trucks that boot with no readable record of their spending. One has spent its whole budget in the last hour, and the other nothing. Each then hears of a revocation of 25 kB.
They have the same disk, clocks and frames, so they act alike. If they fetch it, the first passes its cap. If they wait for the refill, the second is late, since a budget of 1 MB gains under 5 kB in ten minutes.
Only the carrier's meter knows the difference. The revocation is the main job, so Driftcast fetches it, limits that to 4% of the budget, and warns that the spending is unknown.

A clock that leaps at a reboot is a like pair. One truck is off for three days, and the other for a minute while its clock gains three days. Neither has a time service, and both hear only dates from just after they were switched off,
since a relay may be stale. The first is owed its revocation, and the second has no room for it. Driftcast believes the clock, for at most two days' refill at each boot.

## A second reading

A model that wrote none of this let a truck with 1 MB fetch a release of 3 MB, which cost 102 kB at once. It then started the truck again for 5 s after each of these, once each.

| Before the start | Bytes carried |
|---|---|
| A clean stop, and a kill | 681 and 453 |
| The link's options reordered, with a new `rate` | 452 |
| The budget halved, and raised again | 453 each |
| The file emptied | 453 |
| The file and its copy both damaged | 845 |
| The file restored from before the spending | 103,621 |

The last is a refill. It gives no more than removing the file does, which is the documented way to refill, so it was left, and the manual now names it.
Reading the rules for the clock's steps showed no way to earn the same time twice. A step that has no witness yet is not saved, so a second restart forfeits it.
[The issuer's unit did not keep the copy](bugs/issuers-unit-dropped-a-budgets-copy.md).
