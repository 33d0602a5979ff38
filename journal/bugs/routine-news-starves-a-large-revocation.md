# Routine news starved a large revocation on a beam

Script: `routine_news_starves_a_large_revocation`.

- **Found by** a model that tested beams and radios.
- **How it showed.** At 4 kbit/s, a routine release of 125 KB arrived in ten minutes, and a revocation of 140 KB did not.
- **Cause.** A need of over five minutes had no minimum share. The remaining news then seemed to fit, and took up to 95% of the beam.
- **Fix.** A revocation of any size has its share before routine data has one.
- **Test.** `revocations_that_can_arrive_in_ten_minutes_...` in `driftcast-core/tests/core/beam_revocations.rs`.
- **Cost.** See [the account](../beam-revocations-first.md).
