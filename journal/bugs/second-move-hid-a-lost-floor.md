# A second move hid a lost floor

Script: `second_move_hides_lost_floor`.

- **Found by** a model that tested the fixes to the issuer.
- **How it showed.** A machine and its bucket went back to a snapshot, and the operator deleted the floor as told. The first command was
  `issuer move` with the same bucket. The issuer did not count as restored, and confirmed a revoked list.
- **Cause.** The fix that made `move` safe to repeat wrote an empty floor before anything had read the state.
- **Fix.** It first brings the state up to date, which notes the restore in the bucket.
- **Test.** `a_second_move_does_not_hide_that_the_floor_was_lost` in the issuer's `tests/moves.rs`.
