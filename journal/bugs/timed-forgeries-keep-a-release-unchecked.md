# Forgeries that were timed to a release's repeats kept it unchecked

No script.

- **Found by** a model that read the ration of checks.
- **How it showed.** In virtual time a release came every 2 s. Just before each repeat 40 stamped forgeries used up the ration, and just after it one
  more came 400 times. The release was not checked in ten minutes, while the ration lay idle for nine tenths of them.
- **Cause.** Only the winner of a link's draw waited for a check. And all counts were forgotten whenever the ration had caught up.
- **Fix.** A head that has come again also takes one of 256 seats, which have the turns that are to spare, and one in eight. A secret picks the seat, and the higher count keeps it. Counts
  last until the ration has been idle for a minute. So a forger must outdo the release's growing count in nearly every seat, at each repeat.
- **What failed.** At first the seats had every other turn, and could use up the burst. A new head then never found the ration open between a liar's bursts,
  and `muzzle` went from 1.3 to 3.8 s.
- **Test.** `forgeries_that_are_timed_to_a_releases_repeats_...` in `driftcast-core/tests/core/floods.rs`.
- **Cost.** Up to 256 more heads in memory, and a second of checks after a burst. The 250 checks a second stay.
