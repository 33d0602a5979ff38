# Stragglers starve on an overloaded beam after each revocation

- **Found by** the model that built the [beam's shares](../beam-shares.md), which chose it for speed.
- **How it showed.** In virtual time, a beam had a list of 300 KB, which it cannot carry in five minutes. A truck listened for the ten minutes
  after a revocation of 400 bytes, and did not get a day-old urgent bundle of 50 KB. It was not run on the real programs.
- **Cause.** For half an hour, stragglers' floors could take only 2% from any urgent release, however little that needs.
- **Tried, and undone.** In 40b6365 they kept their floors unless the revocation was too large to have one. A model that tested that on the real
  programs (`stragglers_floors_delay_revocation`) had 45 small old classes and 10% loss. No truck had a revocation of 80 KB after 600 s, where it had
  taken 340, since the revocation's floor was scaled down with the others. That is the worse bug. C99 had also gone from 5.7 to 7.6 s on seed 3 of `day`.
- **Fix.** They take what the revocation can spare. It keeps the share that brings it in 5 s, and the floor of the largest need in its
  payload, for trucks that also lack earlier steps. A revocation of over about 2 KB at 4 kbit/s spares nothing, and is sent as before.
- **Tests.** `a_straggler_that_listens_only_after_a_revocation_gets_what_fits_beside_it` in `driftcast-core/tests/core/beams.rs`.
  `stragglers_leave_a_revocation_what_its_listeners_need` has the story of the undone try, and fails if stragglers never give way.
  `an_old_bundle_gives_way_to_a_revocation_...` asserted the bug itself with revocations of 400 bytes, and now has ones of 3 KB.
- **Cost.** A small revocation on an overloaded beam can take 5 s of bare airtime to come round, where it had 98% of the beam. C99 went from 5.7
  to 7.7 s on seed 3 of `day`, whose ceiling is now 8, and from 4.3 to 5.5 s on seed 4 of `day-real`. The six cases of a beam alone did not move. A model that tested the fix on the real
  programs had ten old classes of 10 KB beside it, and trucks that also lacked an earlier step. With a step of 4, 20 and 50 KB they took 67, 249 and 374 s, where they
  had taken 27, 97 and 226, in one run each. They keep their floor, so the fix stays.
- **Since.** [One order of priority](../beam-priorities.md) has replaced this rule and its timers.
