# The report counted the issuer as a truck

Script: `report_counts_the_issuer_as_a_truck`.

- **Found by** a model that tested the fleet's report.
- **How it showed.** The only truck rejected a revocation, and one of two trucks was said to have it.
- **Cause.** An issuer that names its gateway is a guest there. It takes no class, so it had no gaps.
- **Fix.** Asked for its gaps, an issuer tells one that no device can have, and the gateway leaves it out. A new value of `rest` would have been plainer, but a gateway of c853730 would drop each keepalive that had it.
- **Test.** The script.
- **Cost.** The issuer counts for the few seconds until it has answered, and always if either end runs c853730.
