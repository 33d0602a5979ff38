# Hundreds of other classes' revocations take a truck past a small budget

This bug is open. It was found while checking `rejected_revocation_unlocks_the_reserve`, with that script's 200 revocations raised to 800 in five minutes.

- **How it showed.** A truck with 100 kB a day had carried 115 and 119 kB when its own revocation had come. 0.2.0 carried 61 kB. A rejected revocation is not needed.
- **Cause.** A spent truck names its classes in a filter of 64 bits, which a few of the forty other classes also pass. By a list of the frames, each revocation of those makes the gateway report quickly again,
  and costs the truck over 1 kB that it did not ask for. That came to 43 and 47 kB, and nearly stopped once the truck could no longer answer. 0.2.0 had 20 kB of it.
  But there the truck had spent only 15% of its budget before, and with [an overdraft](../ledger.md) it has spent over half.
- **Options, none built.** The gateway could keep its slow pace until the truck shows that it lacks something. That changes how soon every spent truck hears of a revocation, so it needs the whole survey.
  To leave more of the room for unasked frames would only move the number of revocations.

## The ten minutes held

The known issues once said that this story can keep the truck's own revocation back for over ten minutes. 0.2.0 had done that once, on an overloaded machine. We could not reproduce it.

| Program | Other revocations | Runs | Wait for its own |
|---|---|---|---|
| 3f2bd40, which keeps nothing for the truck's own | 200 | 2 | Over 600 s |
| 0.2.0 | 200 | 9 | 102 to 164 s |
| 0.2.0 | 800 | 1 | 48 s |
| The ledger | 200, in 2.5 to 10 minutes | 12 | At most 1 s |
| The ledger | 450 | 4 | At most 1 s |
| The ledger | 800 | 2 | 233 s |

In each run of 0.2.0 the claim of polls was all but empty where we read it, which probably caused the wait. With the ledger, 200 revocations often leave the reserve whole, so the script says little about the first rank.
With 450, the reserve was empty and the first rank's claim was whole. The test `locked_reserve` checks that directly.
