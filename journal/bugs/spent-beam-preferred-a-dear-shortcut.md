# A spent beam spent its reserve on a shortcut that could not arrive

Script: `spent_beam_prefers_shortcut_that_cannot_arrive`.

- **Found by** a model that tested other fixes. [A spent beam's shortcuts](spent-beam-spends-reserve-on-successor.md) had caused it.
- **How it showed.** A revocation was a step of 150 KB, and its routine successor a whole bundle of 3 KB. The beam sent 70 KB of the step
  and none of the successor.
- **Cause.** A shortcut with steps counted as free, since an asker knows what it lacks. A beam has no asker.
- **Fix.** Where the successor does not continue the shortcut's log, a beam counts the shortcut at what most listeners lack of it.
- **Test.** The script, which failed before.
- **Cost.** A listener that lacks less than most may have been better off with the shortcut.
