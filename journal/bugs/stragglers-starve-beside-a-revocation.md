# Stragglers starved on an overloaded beam after each revocation

- **Found by** the model that built the [beam's shares](../beam-shares.md), which chose it for speed.
- **How it showed.** In virtual time, a beam had a list of 300 KB, which it cannot carry in five minutes. A truck listened for the ten minutes
  after a revocation of 400 bytes, and did not get a day-old urgent bundle of 50 KB. It was not run on the real programs.
- **Cause.** For half an hour, stragglers' floors could take only 2% from any urgent release, however little that needed.
- **Fix.** They keep their floors, as on a beam that is not overloaded. The revocation's own floor is granted before theirs.
- **What remains.** They still give way to an urgent release that is too large to have a floor. It needs the whole beam, and goes first.
- **Test.** `a_straggler_that_listens_only_after_a_revocation_gets_what_fits_beside_it` in `driftcast-core/tests/core/beams.rs`. The test that an
  old bundle gives way asked for this bug, and now has revocations of 140 KB in place of 400 bytes.
- **Cost.** A small revocation shares the beam with those floors. A bundle of 50 KB has about 40% of 4 kbit/s, and all floors together up to 95%.
  C99 went from 5.7 to 7.6 s on seed 3 of `day`, whose ceiling is now 8, and from 4.3 to 5.5 s on seed 4 of `day-real`. The builds that were compared
  had other fixes between them too. The `sat-` cases and `fast-beam` are as they were.
