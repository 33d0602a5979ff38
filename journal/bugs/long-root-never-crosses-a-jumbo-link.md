# A long root never crossed a link with jumbo frames

Script: `long_root_never_crosses_a_jumbo_link`.

- **Found by** a model that tested beams and radios.
- **How it showed.** With `mtu=8972`, a root of 6 KB never arrived. Devices stayed `current` in the old epoch, and missed every later revocation.
- **Cause.** Writers filled a frame by bytes alone, and readers stop at 24 parts. That limit was written three times, once as 12.
- **Fix.** The format has one `MAX_PARTS`, and one test of whether a frame fits. Statements, a beam's anchors and a gateway's pushes all use it. Reports
  and frames of symbols have a few parts at most.
- **Test.** `driftcast-core/tests/core/jumbo_frames.rs`, on a beam, a wire and a radio.
- **Cost.** A writer counts a frame's parts before it adds one.
