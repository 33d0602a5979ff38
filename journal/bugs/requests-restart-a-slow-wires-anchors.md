# Requests kept starting a slow wire's anchors again

It is the second half of `restarts_make_small_mtu_wire_crawl`. For the first, see [restarted-peer-passes-for-loss.md](restarted-peer-passes-for-loss.md).

- **Found by** a model that tested the operator's tools, from the counters and the code. The model that fixed it showed it with no restart.
- **How it showed.** Through a proxy that dropped what was over 4.8 kbit/s and delayed nothing, a UDP wire with no `rate` took 180 to 200 s for
  20 KB, at any MTU. With `rate=4kbit` it took 56 to 68 s.
- **Cause.** The asker's timers go by the round trip, so it asked again between frames. Each report cancels a wire's streams, and the request
  after it then looked like the end of a pause, which starts the proofs afresh. In a model with frames of 200 bytes, no symbol was ever sent.
- **Fix.** A stream that still owed symbols when it was cancelled keeps its anchors, if it uses any. The same transfers take 68 to 84 s.
- **Tried.** Keeping the proofs of every such stream, or of every one that mints. Units that forward to each other then got a bundle 1.36 and
  1.42 times, where their test allows 1.3. Why was not found. Where a whole path fits a frame, nothing has now changed.
- **What remains.** On such a path the asker still reports several times a second.
- **Test.** `requests_that_come_between_the_frames_...` in `driftcast-core/tests/core/gateways.rs`.
- **Cost.** In small frames, an asker that has lost two anchors in a row may wait up to eight frames for the next.
