# A hidden neighbour's download drowned a revocation

Script: `hidden_download_drowns_revocation`.

- **Found by** a model that tested radios.
- **How it showed.** A truck got 1 KB of 20 KB in 600 s at 64 kbit/s, while a neighbour that its holder could not hear took 98% of
  the air.
- **Cause.** A burst lasted twice the payload's airtime, here half an hour, with no holes if urgent.
- **Fix.** A burst lasts at most a minute, and an urgent one leaves holes after 5 s. Once it is over it stays so until half is
  made up for.
- **Test.** `a_hidden_neighbours_download_...` in `driftcast-core/tests/core/radios/crowds.rs`, and
  `the_burst_of_a_long_payload_...` in the governor's tests.
- **What failed.** The bound alone changed nothing. A spent burst went on as fast as it was made up for, with gaps shorter than a
  frame between all of its frames.
- **Cost.** A transfer of over a minute gets 2/3 of the air after that, and an urgent one of over 5 s loses a sixteenth:
  `pass-8mb` went from 31.1 to 31.8 s. Beside such a neighbour a revocation of 60 s of air still takes 280 to 480 s.
