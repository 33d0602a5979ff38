# Stragglers starve on an overloaded beam after each revocation (open)

Test: `a_straggler_that_listens_only_after_a_revocation_gets_what_fits_beside_it` in `driftcast-core/tests/core/beams.rs`, which is expected to fail.

- **Found by** the model that built the [beam's shares](../beam-shares.md), which chose it for speed.
- **How it showed.** In virtual time, a beam had a list of 300 KB, which it cannot carry in five minutes. A truck listened for the ten minutes
  after a revocation of 400 bytes, and did not get a day-old urgent bundle of 50 KB. It was not run on the real programs.
- **Cause.** For half an hour, stragglers' floors can take only 2% from any urgent release, however little that needs.
- **Tried, and undone.** In 40b6365 they kept their floors unless the revocation was too large to have one. A model that tested that on the real
  programs (`stragglers_floors_delay_revocation`) had 45 small old classes and 10% loss. No truck had a revocation of 80 KB after 600 s, where it had
  taken 340, since the revocation's floor was scaled down with the others. That is the worse bug. C99 had also gone from 5.7 to 7.6 s on seed 3 of `day`.
- **Left to try.** The same, with the revocation's floor left out of that scaling.
