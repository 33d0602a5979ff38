# A fast beam left a relay no fountain

Script: `fast_beam_leaves_a_relay_no_fountain`.

- **Found by** a model that tested beams and radios.
- **How it showed.** Once the issuer had a beam of 64 kbit/s, a relay's listener at 4 kbit/s lacked 13 to 15 of 64 classes after ten minutes.
- **Cause.** A node's own beam overruled its subscribers, even if it was too fast to want a fountain.
- **Fix.** Only crowded beams have a say. Several of them get the smallest symbols and room of any.
- **Test.** `fast_beams_on_the_way_...` in `driftcast-core/tests/core/fountain_relays.rs`.
- **Cost.** Such a node now mints editions for its subscribers.
