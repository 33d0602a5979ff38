# A damaged statement raised the floor to a scheduled version

Script: `damaged_statement_raises_floor_to_stage`.

- **Found by** a model that tested rollouts.
- **How it showed.** A truck's old bundle was scheduled to return after a revocation. With one cached file emptied, the truck took its bundle for the
  scheduled version, and refused the revocation for good.
- **Cause.** A start raises the floor to a cached release whose bytes are active. It left staged releases out in one branch of that rule, and not in
  the other two.
- **Fix.** Bytes prove a staged version only if nothing else explains them: no earlier release with the same bytes on other terms, in the floor or the
  cache, and no earlier statement that cannot be read. A damaged statement no longer counts as a missing one. The store and the node now share
  `Release::follows`.
- **Test.** `bytes_that_an_earlier_release_may_have_given_...` in `driftcast-store/tests/store/rollouts.rs`.
- **Cost.** A pilot that loses its floor after a widening gets the narrower stage as its minimum, and joins the wider one by its terms.
