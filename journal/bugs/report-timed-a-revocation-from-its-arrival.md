# The report timed a revocation from its arrival at the gateway

Script: `report_times_a_revocation_from_its_arrival`.

- **Found by** a model that tested the fleet's report.
- **How it showed.** A revocation waited 15 s for the issuer's daemon while the keys were rotated, and the time to 99% read "at most 1s, measured". A gateway whose clock was an hour slow gave the same.
- **Cause.** A gateway gave the age 0 to every repeat, and to every release that its clock could not date.
- **Fix.** A repeat counts from its arrival only if the gateway was already counting that decision. A gateway marks a release that it cannot date, and gives its own time. The report then dates such releases, and all those of a slow gateway, by its own clock, and moves their curves.
- **Test.** The script, and `slow_gateway_shortens_the_time_to_99`.
- **Cost.** A gateway that starts after a rotation dates each repeat from its decision, so its time to 99% is a loose upper limit. If the report's own clock is fast, ages are too high. A gateway of c853730 says none of this, and its ages are taken as they are.
