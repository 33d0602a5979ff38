# An issuer's outage kept a truck at a stale gateway

Script: `issuers_outage_keeps_a_truck_at_a_stale_gateway`.

- **Found by** a model that tested the fixes to links.
- **How it showed.** After minutes without heartbeats, a truck with 200 kB a day stayed with a gateway that later lost the issuer.
- **Cause.** Two vain rounds spent the search's part of the budget for hours.
- **Fix.** The first round after a new sign of staleness may draw on a second tenth of the budget, which repeats cannot spend. Making that round free was
  rejected, since staleness that comes and goes would then drain the budget.
- **Test.** The script, and `vain_rounds_do_not_delay_...` in `udp/search.rs`.
- **Cost.** Staleness that comes and goes all day takes a quarter of a budget, where it took an eighth. Several outages within hours can spend both parts of a small one.
