# Each root that a listener lost cost it a round of the whole chain

- **Found by** a model that fixed beams, when a change to the order of random draws made a test of the core fail.
- **How it showed.** A listener was 12 roots and 50 KB behind, on 4 kbit/s with 20% loss. In the core's rig, 10 of 60 runs took over ten minutes,
  and the slowest 839 s. The test had one seed for that case, which passed. On the real programs, 2 of 20 listeners that were 16 roots behind missed the ten minutes.
- **Cause.** A root can be checked only after the one before. So a listener dropped all that followed a lost one, and in the next round it might lose another.
- **Fix.** It holds the last 128 frames of roots that came before their turn, and checks them in order like any others.
- **What failed.** Checking them all at once ran into the ration of signature checks after seven. So it takes one root for each frame that it hears.
- **Test.** `roots_that_come_before_a_lost_one_count_once_it_comes` in the core's `tests/core/beams.rs`. It was not run without the fix.
  With it, the slowest of 100 runs in the rig took 556 s, and of the 20 real listeners 453 s.
- **Cost.** Up to 190 KB of memory for each link that only receives, under a flood of junk. A restart loses what is held.
