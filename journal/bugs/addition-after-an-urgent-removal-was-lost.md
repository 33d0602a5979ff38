# A routine addition after an urgent removal was lost

Test: `an_id_that_comes_back_before_the_base_has_lost_it_stays`.

**Symptom.** An id was removed urgently, and added again as routine before the next base. It stayed clear, and the batch after that took it out of the base. No release had this bug.

**Cause.** The base still had the id, so the batch was empty and no base was signed. But only a base with a higher mark ends a removal in the urgent file.

**Fix.** Such an addition always gives a new base, even one that only raises the mark.

**Why the tests missed it.** The random histories changed hundreds of ids in each batch, so no batch was ever empty. Two readers of the code found it.
