# Two targets that could not be patched were assembled in turn for ever

- **Found by** a test of rollouts that never ended. Its signer had used the same log positions twice, as a rebuilt issuer can.
- **How it showed.** With a newest release and a fallback whose steps both gave the wrong bytes, the node never ran out of jobs. It needs no rollout.
- **Cause.** A class remembered one unpatchable version and one broken one, so each failure erased the other's.
- **Fix.** Both are sets, which an activation prunes.
- **Test.** `superseding::two_targets_that_both_patch_to_the_wrong_bytes_are_each_tried_once`.
