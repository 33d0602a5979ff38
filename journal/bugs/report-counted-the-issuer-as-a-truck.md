# The report counted the issuer as a truck

Script: `report_counts_the_issuer_as_a_truck`.

- **Found by** a model that tested the fleet's report.
- **How it showed.** The only truck rejected a revocation, and one of two trucks was said to have it.
- **Cause.** An issuer that names its gateway is a guest there. It takes no class, so it had no gaps.
- **Fix.** Asked for its gaps, an issuer tells one that no device can have, and the gateway leaves it out. A new value of `rest` would have been plainer, but a gateway of c853730 would drop each keepalive that had it.
- **Test.** The script.
- **A second fix.** A model that tested the first saw the issuer counted for 4 s after each start, since it waited as a truck does. It now answers at once, and a unit test of `Teller` checks that.
- **Cost.** The issuer counts until its answer has arrived, which takes 5 to 15 s at a crowded gateway. It always counts if either end runs c853730.
