# A second revocation put the first behind routine news

Script: `second_revocation_puts_the_first_behind_routine`.

- **Found by** a model that tested beams and radios.
- **How it showed.** A revocation of 85 KB missed the ten minutes once another class had one of 14 bytes. A routine release of 80 KB arrived.
- **Cause.** Only the newest revocation or root was pressing. Any other ranked as plain news, cheapest first.
- **Fix.** Every revocation within its ten minutes is pressing, and has its share first.
- **Test.** `revocations_that_can_arrive_in_ten_minutes_...` and `a_new_root_leaves_...` in `driftcast-core/tests/core/beam_revocations.rs`.
- **Cost.** See [the account](../beam-revocations-first.md).
