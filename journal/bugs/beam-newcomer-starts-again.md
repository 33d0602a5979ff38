# A newcomer on a beam starts again when the checkpoint moves

Script: `beam_newcomer_starts_again`.

- **Found by** the model that built the [patch log](../one-stream.md), and shown on the real programs by one that fixed beams.
- **How it showed.** A beam of 32 kbit/s carried a list of 300 KB in 95 s. With two edits a second, the checkpoint moved about twice a minute,
  and a new truck had no version after ten minutes.
- **Cause.** A beam sends only the newest release's checkpoint. A listener can go on from a former one, but nobody sends it the rest.
- **Tried.** The beam went on with one replaced checkpoint for each class, until it had sent 1.7 times its length, beside the newest. In the core's
  rig, a listener that had heard that checkpoint from its start finished in the third minute. One that came three minutes late had nothing ten
  minutes later, with or without a floor for the former checkpoint. The script failed without that floor, and held with it in one run, after 472 s. But its truck
  listens from the start, so that would only hide the bug.
- **Why it failed.** A listener keeps only the former checkpoint of which it has most, and drops the others (`Room::admit_former`). That is seldom
  the one that the beam has chosen. I had guessed that the share was too small.
- **Fix.** The beam sends the replaced checkpoint *in place of* the newest, for three times its length. A listener then sees no progress on any
  other checkpoint, which is when it takes a donor. So it gives room to the one that the beam has chosen, and listeners needed no change. No second floor is needed.
  The same lane carries the donor of a relay that cannot make the checkpoint. The script's truck had a version after 93 s, in one run.
- **Not built.** The beam could keep the old checkpoint for as long as new ones keep coming. But some checkpoints move because a small device lacks the
  memory for the steps, and such a device would then never finish.
- **What remains.** A listener that comes in the old checkpoint's last round starts again, once, so it can need twice the time. The first form of the test
  had 50 KB, which took five minutes at its share, and one truck in seven missed the ten. One that listens only for a minute now and then can start again at each move.
- **With a revocation every minute, 30 KB miss the ten minutes too.** A newcomer then needs six, and one that starts again needs up to 13. Of 20 trucks that came a minute apart,
  two to four took over ten, on each of nine seeds. The first test ends just before the first of those, so it passes on about two seeds in three.
  `a_newcomer_that_must_start_again_between_revocations_finishes_in_ten_minutes` runs two minutes longer. The minimum share had allowed for one try. While a replaced
  checkpoint is on the beam it now allows for two, up to 150 s of bare airtime, and that test passes.
- **On an overloaded machine** the script ends with "could not test", and the product is not at fault. It needs an edit a second, and each takes 0.2 s of a core.
  Four copies on one busy core made 0.9 a second, and each ended within 100 s. We guessed that its calls of `device status` took the time, but each takes 0.01 s.
- **Tests.** `driftcast-core/tests/core/beam_newcomers.rs`, in which a truck comes in every minute. Three of its tests fail without the fix.
