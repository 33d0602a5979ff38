# A small payload went first for ever on a jammed radio

- **Found by** the explorer.
- **How it showed.** In a cut-down fleet of seed 1001479, at 4 kbit/s under a flood, the issuer got a frame out every 20 s, and
  gave nearly all to 200 bytes that a liar kept asking for.
- **Cause.** The smallest payload goes first until it is worn, which takes 24 full frames of airtime.
- **Fix.** A stream that has been sent twice over, and has run for 30 s, goes behind its equals. After three times it does not go first at all,
  since an urgent one still left 1 turn in 40 to an ordinary one.
- **Test.** `a_small_payload_that_is_always_asked_for_...` and `small_urgent_payloads_...` in `driftcast-core/tests/core/liars.rs`. The visits of
  `tests/core/airtime` now also end at ten minutes.
- **What failed.** I first blamed overdue probes for using up the turns of other answers. Not charging them did not help. The
  whole seed then looked like jamming, with 26 frames from the issuer in ten minutes, but the release needed only two.
- **Cost.** At over 50% loss, two payloads that are equally pressing may share the link before the first is done.
