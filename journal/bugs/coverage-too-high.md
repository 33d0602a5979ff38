# A gateway's estimate of coverage was 11 points too high

- **Found by** a model that [measured the estimate](../coverage.md).
- **How it showed.** It no longer does. With `bench/coverage.py`, the largest error against the fleet is 4.2 points for seed 1 and 4.6 for
  seed 2, and under 2 against the passers-by. On c62db97, seed 1 gives 4.4.
- **Cause.** The manual kept an old figure. Which change to the links or the scenario lowered it was not traced.
- **Fix.** None in the code. The manual has the present figures.
- **Tried.** Only in the simulator, since it takes a day of 150 trucks. Some error stays, since gateways see only those who pass.
- **Test.** That script, which fails above 10 points. CI does not run it.
- **Cost.** None.
