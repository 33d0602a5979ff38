# One lost frame stalled a revocation from a metered gateway

Scripts: `one_lost_frame_stalls_metered_revocation`, `one_lost_statement_hides_metered_revocation`.

- **Found by** a model that tested the links. `honest_trucks_spend_urgent_reserve` had shown it in 3% of runs.
- **How it showed.** A truck stayed at 49,033 of 50,041 bytes, or never heard of the revocation and said `current`.
- **Cause.** A gateway that held back sent no report, so the truck had no stamp to echo. With no echo, all that was ever sent counted as on
  its way.
- **Fix.** With no echo, what is older than three slots counts as lost. A gateway that holds back also greets a new peer, from its upkeep.
- **Test.** `what_is_lost_is_sent_again_...` in `driftcast-core/tests/core/wires/budgets.rs`.
- **Cost.** On a long path whose round trip the driver does not know, symbols may be sent twice until the first echo.
