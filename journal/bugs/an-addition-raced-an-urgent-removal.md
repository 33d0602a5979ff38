# A routine addition was lost in a race with an urgent removal

Test: `an_addition_is_not_lost_to_an_urgent_removal_that_is_being_signed`.

- **Found by** a model that tested lists.
- **How it showed.** An id was added again while its urgent removal was being stamped, and ended up clear.
- **Cause.** The base had the id, so the addition was noted as covered with no release. The removal was committed after that.
- **Fix.** Each of the two commits fails if the other has come in between.
- **Test.** It makes the addition between the making of the urgent file and its commit. It replaces a script that widened that moment with stamps of 24 bits, and took 100 s.
- **Cost.** A rare second stamp.
