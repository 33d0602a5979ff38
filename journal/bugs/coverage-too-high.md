# A roadside unit's estimate of coverage was too high

- **Found by** a model that measured the estimate. It was 11 points too high over windows of eight hours, and later under 5, for no reason that was traced.
- **A cause, found later.** A radio forgets its neighbours in a fade. The unit then counted a truck again, after it had brought it up to date.
- **Fix.** The unit keeps the last few nonces. [coverage.md](../coverage.md#what-passers-by-get-wrong) has the figures.
- **Test.** `a_truck_that_fades_out_and_back_is_not_counted_again_as_current`, which failed without the fix.
