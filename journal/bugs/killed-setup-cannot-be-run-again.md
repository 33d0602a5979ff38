# A killed `join`, `move` or upgrade could not simply be run again

Script: `killed_setup_cannot_be_run_again`.

- **Found by** a model that fixed the keys' bugs, by killing each command at each call that writes.
- **How it showed.** After a late kill, `join` said that the directory belongs to an existing issuer, and `move` that the bucket still holds
  the state. A killed upgrade from format 1 left an issuer that took itself for restored, and so stopped confirming its classes.
- **Cause.** Both commands go on after writing the settings, and refused to start once those were there. The upgrade wrote the catalog before
  the floor, and a new catalog beside an old floor is what a restore leaves.
- **Fix.** A `join` that finds its settings, trust file and keys in place does only the rest, as does a `move` to the bucket in use. The upgrade
  writes the floor first.
- **Test.** The script, and `a_move_or_a_join_that_is_cut_short_...` in `driftcast-issuer/tests/moves.rs`, which now always runs the command again.
- **Limit.** A routine `publish` that is killed just after its commit is refused once as overlapping that commit, and says to publish again.
