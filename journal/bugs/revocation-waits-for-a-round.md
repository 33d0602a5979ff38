# A revocation on a beam waited for one cycle of every routine class

Script: `revocation_waits_for_a_round_of_routine_classes`.

- **Found by** a model that tested other fixes to beams.
- **How it showed.** A revocation of 3 KB, published 3 s after `issuer run` started, took about 150 s on 4 kbit/s beside 45 old classes.
  Published 150 s after, it took 13 s.
- **Cause.** A payload that joined a running beam was due at once, whatever its share. The fair queue's time stands still while any flow is
  due, so all that joined together had a cycle each before the revocation had its second. Only those of a beam's first poll got a random
  start. Routine releases that were published in a batch, just before or after a revocation, did the same.
- **Fix.** Whatever joins starts at a random point of its own schedule. Only the newest urgent release is due at once.
- **Test.** `classes_that_join_a_beam_together_take_only_their_share_from_a_revocation` in the core's `tests/core/beams.rs`, which failed
  without the fix. The script then gave 12 to 23 s in three runs, and was deleted.
- **Cost.** A new routine release waits for its first cycle, by half of its period on average.
- **Left as it is.** When stragglers stop giving way, half an hour after a revocation, they too are all due at once. With 45 classes the
  revocation then pauses for two minutes. Scaling what they are owed at each rise of a share would starve them under a feed of revocations.
