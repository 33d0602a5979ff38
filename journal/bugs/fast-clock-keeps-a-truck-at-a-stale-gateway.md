# A fast clock kept a truck at a stale gateway

Script: `fast_clock_keeps_a_truck_at_a_stale_gateway`.

- **Found by** a model that tested the fixes to links.
- **How it showed.** A truck with 200 kB a day, and a clock an hour fast, lacked a revocation ten minutes after its gateway lost the issuer.
- **Cause.** Every heartbeat looked old, so the search never ended and spent its part of the budget.
- **Fix.** The gateway's own word that it is stale is a sign apart, and [earns a round](issuers-outage-keeps-a-truck-at-a-stale-gateway.md).
- **Test.** The script.
- **Cost.** Such a truck still spends a tenth of its budget on vain rounds.
