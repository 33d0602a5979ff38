# A second gateway's copies kept the next revocation out

Script: `spent_truck_is_late_for_a_small_revocation`. Tests: `a_burst_of_its_own_revocations_...` and `only_what_came_unpaid_...` in the meter's `tests.rs`.

- **Found by** CI, in which the script failed by chance. It then failed in 2 of 20 runs side by side.
- **How it showed.** A truck with 1 MB and two gateways had spent its budget on its own revocations, and lacked one of 1.5 kB after ten minutes. The runs that failed showed 159 and 171 kB as left,
  and those that held 180 kB or more.
- **Cause.** An [overdraft](../ledger.md) leaves a tenth of the budget for the first rank's pace. But each wire asks its gateway for all that the budget allows, and both gateways answer. What comes beyond the
  allowance is an *overrun*, which was 11 to 111 kB in 50 runs. It was taken from that tenth. From about 99 kB on nothing was left, and the first rank had only its sure refill, which is 280 bytes in ten minutes.
- **Why no test saw it.** The meter's test of a burst only sent, and a meter refuses to send too much. It cannot refuse what arrives.
- **Fix.** An overrun no longer counts against the first rank's pace. It is still a debt of the last rank, and still takes the room from all else.
- **Cost.** If the truck goes on getting revocations, its day can pass the budget by up to the overrun. Before, it could pass it by what the overrun had beyond that tenth.

| Gateways | Before | After |
|---|---|---|
| Two | 18 of 20 held, in 111 to 166 s | 30 of 30 held, in 114 to 163 s. Two had an overrun of over 100 kB |
| Four | 2 of 4 held | 6 of 6 held, in 171 to 327 s. The slowest fetched the revocation before the last one first |

## Options that lost

None was built.

| Option | Why not |
|---|---|
| Keep more than a tenth | Four gateways made an overrun of 218 kB, and a hostile one can make any. |
| Charge the copies to the reserves | A gateway's junk could then empty them. |
| Let the wires share one allowance | A copy of what the reserve has paid for is an overrun all the same. |
| Ask the second gateway only after the first has had time to answer | This would save most of the bytes, but only while gateways answer in time, and a gateway that trickles must not keep its turn. It changes the timing of every metered wire, so it needs the whole survey. |

## What is left

- The truck still pays for the copies. It also pays for 130 to 275 kB of symbols that it sends to the gateway that is behind for a moment.
- The meter remembers an overrun of at most a day's refill. After a longer flood the first rank has its claim and its sure refill, but not its pace.
- A truck that cannot yet pay for a revocation goes on reporting, which takes about a third of that pace with two gateways.
