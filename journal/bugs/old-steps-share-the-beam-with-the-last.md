# Old steps shared a beam with the last one

Test: `the_last_step_of_an_old_bundle_that_is_made_urgent_goes_before_its_earlier_ones`.

- **Found by** a model that tested [the fix for old bundles](old-bundle-made-urgent-goes-before-a-new-revocation.md).
- **How it showed.** A bundle of 2 MB had eight steps of 30 KB, all three days old, and was published again with `--urgent`. Another class had routine news.
  A truck that lacked only the last step still lacked it after ten minutes at 4 kbit/s, without loss. Before that fix it took 98 s.
- **Cause.** The beam guessed that trucks lacked the whole bundle, and gave each segment the same claim. Earlier ones took the room, though they are of no use without the last.
- **Fix.** The newest payload has a revocation's own claim. The guess is made only while no other class has a revocation that is news, so it takes nothing from one.
  The truck now needs 102 s, or 136 s at 20% loss.
- **Wrong guess.** We first tried a single step of 60 KB. It arrives in 400 s, so it does not show the bug.
- **Cost.** A truck that lacks several steps has less of the beam for the earlier ones.
